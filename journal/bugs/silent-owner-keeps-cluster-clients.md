# A cluster client that only writes waits for a machine without power

Status: a limit, since a client with no timeout waits for any silent server. It now has only [one master](../one-master.md). The [manual](../../docs/libraries.md#redis-cluster-clients) says what to set. The rest of this page is about the owners of earlier releases.

The tester of client libraries killed an owner and dropped its packets. ioredis and node-redis on their defaults could not write its keys 70 s later.

They renew their maps only after `MOVED` or a closed connection, and a dead machine sends neither.

The living holders now watch the owners, and answer one lone read on each connection with `MOVED` when one falls silent. That frees a client that reads, within seconds:
`TestClusterClientsLeaveASilentOwner` shows it. It costs a probe a second for each owner, while a node gets such reads.

A client that sends no lone read still waits. The same answer to a write would let later writes pass it, which is [how writes were lost](cluster-pipeline-reordered-by-moved.md).
Closing a living node's connection under a write has the client send it again too. Holding later writes until the first returns needs a time limit, since it may return on another connection, and a slow client would pass any limit.
Closing an idle connection at a living node does not help, by the libraries' sources. ioredis 6.2 renews its map only if a command fails with the connection, and otherwise sends that node's keys to any other, perhaps the dead one.
node-redis renews it only once its attempts to reconnect have failed for 5 s.

**The attempt.** A trial build answered a lone write with `MOVED` just as it does a lone read, after 5 ms of silence. Forty ioredis 6.2 clients on six nodes each set a key of a living owner about 40 times a second, without waiting for replies, while another owner was paused for 12 s.

| Build | Clients that wrote the paused owner's key again | Writes that landed after a later one |
|---|---|---|
| As it is | 0 of 40 | 0 of 20,830 |
| With `MOVED` for writes, three runs | 9, 10 and 8 | 2, 1 and 1, of about 21,000 each |

The clients shared a slot, which is referred once a second. Without that limit more would be freed, and more writes would swap. That is one swap of confirmed writes at a healthy node for every seven clients freed, which is worse than the wait.

**Why no variant is safe.** On its defaults, ioredis renews its map only when it connects, and when a command gets `MOVED` or `CLUSTERDOWN` or loses its connection. It sends that command again, and meanwhile sends new ones. After a `MOVED` to the same node it even does so on a new connection.
A node cannot tell that repeat from another client's command. So if it refuses the first, a later write can pass it, and if it runs the first, the write counts twice.
node-redis also follows a `SMIGRATED` push of Redis Enterprise, which needs no failed command. Cascade does not speak that protocol, and it was not tried.

**Test.** `TestAClusterClientLeavesASilentServerOnlyWithATimeout`.
