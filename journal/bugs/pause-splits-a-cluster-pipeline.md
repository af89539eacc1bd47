# A pause between two commands can split a cluster client's pipeline

Status: fixed. Shards have no owners any more: each server is [a cluster of one master](../one-master.md), and sends no `MOVED`. The rest of this page is about the owners.

**Found by** checking the fixes for [a pipeline's last read](last-read-of-a-pipeline-gets-moved.md) and for [redis-rb in a planned stop](send-off-doubles-a-ruby-pipeline.md).

**How it shows.** A pipeline comes in pieces, and the client or the network pauses exactly between two commands until the node has answered the first piece. The rest can then get `MOVED`: if it is one read of another owner's key, or if the node is stopping and takes the client for ioredis.
redis-rb and node-redis 4 then send the whole pipeline again, so an `INCR` counts twice. ioredis returns the errors for the rest, which has not run.
On overloaded cores, three redis-rb clients sent pipelines of an `INCR` and a `GET` through five drains. One of 8,152 counted twice, probably for this reason, against 30 of 7,826 before those fixes.

**Cause.** The protocol marks no pipeline's end. A client that has read its replies and sends a new command has the same bytes, at the same times.

**What is left.** Without `MOVED` no client would renew its map, and a planned stop [would swap writes](planned-stop-swaps-cluster-writes.md) with no pause at all. A Redis Cluster splits a pipeline too when a slot moves under it. `MULTI` is never split, and a gateway sends no `MOVED`.

**Test.** `TestEachServerIsAClusterOfOneMaster`.
