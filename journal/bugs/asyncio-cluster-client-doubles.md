# The asyncio cluster client of redis-py counts an INCR twice in a planned stop or a drain

Status: fixed. Shards have no owners any more: each server is [a cluster of one master](../one-master.md), and sends no `MOVED`. The rest of this page is about the owners.

**Found by** the tester of Redis clients.

**How it shows.** Eight tasks sent `GET` and `INCR`, and awaited each. With redis-py 4.3.4, 36 of 11,039 increments counted twice in planned stops, and 14 of 14,249 in drains. With 7.4.0 it was 7 of 11,992 and 11 of 14,020. None did without a stop or a drain.
`c8817e44` has the bug too, and Valkey Cluster doubled 2 of 20,130 in a planned failover and a kill. The blocking cluster client doubled none, nor did a standalone asyncio client of a gateway.

**Cause.** By its source, the library closes all of its connections after every few `MOVED`s, and after some connection errors. It then resends what other tasks had in flight at healthy nodes.

**What is left.** A server cannot tell a resent `INCR` from a new one, so it can only avoid the trigger. Fewer `MOVED`s for this library would make the bug rarer, and that is left to try. With none, it would not renew its map before its node closes. Use an `ID`, or a gateway.

**Test.** `TestEachServerIsAClusterOfOneMaster`.
