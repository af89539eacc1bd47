# A group that took no writes was closed, and never got a new node

Status: fixed.

The tester of the operator's tools removed a group's only far node, which had died, and started a new one. That joined another group, and the shards stayed down.

A closing group got no nodes, and a shard that took no writes was never moved.

Now [no repair waits for a writable shard](../repairs.md). A group that needs an idle node gets it first, and opens again. If none comes, its shards move, and recruit from their new group. A group that opens again may take back shards that it had just given away.

`TestANewNodeJoinsTheGroupThatNeedsIt` and `TestAnyDeathsAreMended` show it.
