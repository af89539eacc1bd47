# The cluster client of node-redis 4 can fail for good after a rolling restart

Status: fixed. Shards have no owners any more: each server is [a cluster of one master](../one-master.md), and sends no `MOVED`. The rest of this page is about the owners.

**Found by** the tester of Redis clients.

**How it shows.** After two restarts, 92 of 100 reads got "The client is closed" on a healthy cluster. `c8817e44` has the bug too. node-redis 5 and 6 had none in six stops, and Valkey Cluster had none in three planned failovers. No data is wrong.

**Cause.** After a `MOVED`, node-redis 4.7.1 renews its map with that connection's own options, and turns reconnecting off in them. If its node then restarts, and the map is not renewed while it is away, the connection stays closed. At each stop, the other owners send `MOVED` and stay owners, which makes that common.

**What is left.** A node that stays an owner could send this library no `MOVED`. That is left to try, and the client would then renew its map later.
Passing `defaults: { socket: { connectTimeout: 5000 } }` makes the library copy the options, and no read failed with it.

**Test.** `TestEachServerIsAClusterOfOneMaster`.
