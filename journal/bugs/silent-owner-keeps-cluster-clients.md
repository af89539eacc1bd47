# A cluster client that only writes waits for a machine without power

Status: open.

The tester of client libraries killed an owner and dropped its packets. ioredis and node-redis on their defaults could not write its keys 70 s later.

They renew their maps only after `MOVED` or a closed connection, and a dead machine sends neither.

The living holders now watch the owners, and answer one lone read on each connection with `MOVED` when one falls silent. That frees a client that reads, within seconds:
`TestClusterClientsLeaveASilentOwner` shows it. It costs a probe a second for each owner, while a node gets such reads.

A client that sends no lone read still waits. The same answer to a write would let later writes pass it, which is [how writes were lost](cluster-pipeline-reordered-by-moved.md).
Closing a living node's connection under a write has the client send it again too. Holding later writes until the first returns needs a time limit, since it may return on another connection, and a slow client would pass any limit.
Closing an idle connection at a living node does not help, by the libraries' sources. ioredis 6.2 renews its map only if a command fails with the connection, and otherwise sends that node's keys to any other, perhaps the dead one.
node-redis renews it only once its attempts to reconnect have failed for 5 s.
`TestAClusterClientThatOnlyWritesLeavesASilentOwner` is expected to fail.
