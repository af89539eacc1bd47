# A woken node ran a write that its Redis client had given up

Status: fixed.

The tester of clients paused a follower for 14 s, or cut its clients from it. redis-py and ioredis hung up, sent their `SET` to another node and went on, with no error. When the follower
was back it ran the first copy, and the key went from 101 back to 22.

A Redis command has no deadline, and the node did not look for the hang-up that lay right behind it. It now asks its kernel before a write starts: always for a cluster client, and for a standalone one
after the connection has stood still for 2.5 s. A script may close its sending half at once and still mean its commands. After a cut the hang-up comes a trip behind the
command, so the first write after such a gap waits for that. A write that has lain unread for 4 s is refused too, since its client may give up while it commits.

It costs two system calls for each batch of a cluster client's writes, and at least 2 ms for a write after a gap. A write that met a pause of over 4 s gets an error where it got a late `OK`.
A client that closes without reading its reply can lose that unconfirmed write.

The node can go only by what reaches it. If the network delivers the old command and loses the hang-up too, the command looks new, as [any resent one](k19-pools-and-resends.md) does.

`TestAWriteThatItsClientGaveUpDoesNotRun` shows it.
