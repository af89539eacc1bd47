# Under a crowd, writes stay late after all members resume

Status: open.

The project's crowd test found it. All three members stop for 7 s, and 5 s after they resume, fewer than 99% of writes are answered within a second.

Clients used to try a second forwarder and then the primary, since nothing told a stalled shard from a stalled forwarder. The forwarder now [tells them](../finding-the-way.md), and each client
leaves at most one handshake waiting on the members. In two pairs of runs, that raised the share from 95.5 and 97.1% to 99.9 and 99.8%. When the machine was busier, it was 54 and 80%.

What remains is the backlog. The writes of 7 s go ahead of the new ones, on cores that the usual load nearly fills, and the forwarders must first replace the links that they dropped after
4 s of silence. The next things to try are keeping those links, and letting new writes overtake the backlog.

`TestCrowdIsServedAfterAllMembersStop` shows it in some runs, and is expected to fail.
