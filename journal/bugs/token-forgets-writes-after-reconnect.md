# A token lacked its client's write after a reconnect

Status: fixed.

The tester of Redis clients wrote through one node, took a token from the next, and missed the write in another region every time.

A token held only the node's session. A new connection is promised more, by a cap on the age of its reads, and a plain one is promised everything.

`CS.TOKEN` now first reads its shards at the age of the connection's plain reads. If that fails, it gives a token that stands for everything committed. It costs a round to the primary, except on a `READONLY` connection that is over 5 s old.

`TestATokenCoversAWriteThroughAnotherNode` shows it.
