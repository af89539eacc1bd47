# A woken node ran a write that its Redis client had given up

Status: fixed.

The tester of clients paused a follower for 14 s, or cut its clients from it. redis-py and ioredis hung up, sent their `SET` to another node and went on, with no error. When the follower
was back it ran the first copy, and the key went from 101 back to 22.

A Redis command has no deadline, and the node did not look for the hang-up that lay right behind it. It now asks its kernel before a write starts, if the connection has stood still for 2.5 s.
After a cut the hang-up comes a trip behind the command, so that write waits for it.

The first version asked before every write of a cluster client. But ioredis closes its sending half when it leaves a healthy node, and goes on reading, so its callers got errors.
It also refused a write that had lain unread for 4 s. That failed patient clients of a node that was only busy.

A write after a gap waits at least 2 ms. A client that closes without reading its reply can lose that unconfirmed write.

The node can go only by what it sees. This rule [had holes](abandoned-writes-still-run.md). If the hang-up is lost, the old command looks new, as [any resent one](k19-pools-and-resends.md) does.
Nor is a write stopped whose client gives up just after it has started.

`TestAWriteThatItsClientGaveUpDoesNotRun` shows it. `TestF5AClockCheckPassesNoStopThatItHasNotFound` covers the check of a clock that stopped.
