# A cluster client that gives no name can send a `CS.` command out of order

Status: fixed. Shards have no owners any more: each server is [a cluster of one master](../one-master.md), and sends no `MOVED`. The rest of this page is about the owners.

**Found by** the tester of client libraries, as the rest of [the bug with batches](cluster-batch-leaves-its-pipeline.md).

**How it shows.** A version of ioredis that gives no name sends a `CS.` command to any node, where it can pass the rest of its pipeline.

**Cause.** The cluster port refuses what a library is known to misroute. It takes a nameless one for redis-py 4, which asks `COMMAND` and routes correctly.

**Why no node can avoid it.** The two parts of the pipeline carry no mark of their order, and a misrouted command has the same bytes as one of redis-py 4 with an old map, which must run. Requiring `FCALL` of every nameless library would close it, and would stop the programs of redis-py 4 that work today. It was not built. Spell the command as `FCALL`, or use a newer ioredis.

**Test.** `TestEachServerIsAClusterOfOneMaster`.
