# ioredis lost watched updates when an owner changes

Status: fixed.

**Found by** the tester of clients.

**How it shows.** Four ioredis cluster clients added to a counter with `WATCH` and `MULTI`, while its owner was drained and undrained. Up to one in a hundred additions was lost, with no error. Valkey Cluster lost as many.

**Cause.** ioredis picks a connection for each command. If it renews its map between the two, it sends the transaction to the new owner, on a connection that watches nothing.

**Tried.** Each was built and run with ioredis 6.2, which renewed its map twice a second. The figures are lost additions, and in brackets those without the change.

| Rule | Outcome |
|---|---|
| A lone `WATCH` gets `MOVED` as a lone read does, at most once a second for a slot | 15 (17) of 3,300 in drains, and 7 (10) of 3,200 with paused owners. One client a second is referred, and the others are caught as before. |
| Every `WATCH` on another node than the owner gets `MOVED` | 0 (17) of 5,300 in drains. But every `WATCH` then waits for probes, and a watch that is open when the owner changes is still lost. Each `MOVED` also makes ioredis ask a random node for a map in the middle of that watch. So a client with no timer, which lost nothing here, would be exposed whenever nodes disagree. |
| `WATCH` is refused on the cluster port | Nothing is lost, and no addition succeeds. Even if it were kept to connections that name ioredis, it would stop programs that hold one node's connection, which are safe. |

**Why the new owner cannot decide.** Let two ioredis clients run on one host, with the same settings. One watches a key at A, the key changes, and B becomes its owner. In one run that client then sends B a transaction.
In the other run it stays idle, and the second client, which watches nothing, sends B the same one. Every node gets the same bytes from the same host at the same times. ioredis names only its library, and asks for each map on
a new connection, so nothing ties a connection to a client. The transaction must fail in the first run and succeed in the second.

Showing a client its old map does not help, since A may be dead. What remains is to log every `WATCH` at the primary, and to fail the transaction in both runs.
That needs a new kind of entry, and lets one idle watcher fail other clients' transactions.

**Fix.** The cluster port refuses `WATCH` from a connection that calls itself ioredis or iovalkey, and the error names `IFVERSION`, which carries its condition with it.
The next `EXEC` on that connection fails, so a pipelined transaction does not run unguarded. The cluster client of node-redis has no `WATCH`: its callers take one node's connection.

**Cost.** The safe uses fail too, such as a program that holds one node's connection. A version of ioredis that gives no name is not recognised, and loses updates as it does with Redis.

**Tests.** `TestAWatchThatMightGuardNothingIsRefused`, and with the real client `TestTheClusterClientsOfNodeKeepAKeysCommandsInOrder`.
