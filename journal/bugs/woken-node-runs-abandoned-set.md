# A woken node ran a write that its Redis client had given up

Status: fixed.

The tester of clients paused a follower for 14 s, or cut its clients from it. redis-py and ioredis hung up, sent their `SET` to another node and went on, with no error. When the follower
was back it ran the first copy, and the key went from 101 back to 22.

A Redis command has no deadline, and the node did not look for the hang-up that lay right behind it. It now asks its kernel before a write starts, if the connection has stood still for 2.5 s.
After a cut the hang-up comes a trip behind the command, so that write waits for it. One that has lain unread for 4 s is refused too, since its client may give up while it commits.

The first version asked before every write of a cluster client. But ioredis closes its sending half when it leaves a healthy node, and goes on reading, so its callers got errors.

A write after a gap waits at least 2 ms. One that met a pause of over 4 s gets an error where it got a late `OK`. A client that closes without reading its reply can lose that unconfirmed write.

The node can go only by what it sees. If the hang-up is lost, or the pause stopped the node's clock, the old command looks new, as [any resent one](k19-pools-and-resends.md) does.

`TestAWriteThatItsClientGaveUpDoesNotRun` shows it.
