# redis-py cannot outlive its only owner

Status: open for a region with one node, and for a redis-py that reads from replicas or gives no name. Fixed otherwise.

**Found by** the review of the manual, which admitted it.

**How it showed.** With one shard, or one node in the region, `CLUSTER SLOTS` named one node. redis-py replaces its first addresses by those in the map, so it failed for as long as that node was down.

**Fix.** Where one node owns every slot, redis-py is given up to two more living nodes of the region, as replicas. A client that has sent `READONLY` is not. It would send its reads there, and one could pass the write before it in a pipeline.
ioredis gives no such sign, so other libraries are told of no replicas.

**What is left.** A node in another region would have to be named. Any refresh of the map that asks that node would then move the client to its region for good.

**Cost.** Such a `CLUSTER SLOTS` probes the shard's other holders in the region, and waits up to 250 ms for them.

**Tests.** `TestRedisPyIsToldOfMoreThanTheOnlyOwner`. `TestRedisPyIsToldOfASecondNodeInARegionOfOne` is expected to fail.
In a trial with four nodes and one shard, redis-py 7.4 went on after its owner was killed, and without the fix still failed a minute later. Version 4 gives no name, and fails as before.
