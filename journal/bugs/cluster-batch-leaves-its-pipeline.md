# A cluster client's `CS.BATCH` can pass the rest of its pipeline

Status: open.

**Found by** the tester of client libraries.

**How it shows.** With no fault, go-redis and redis-py sent `SET k first` and `CS.BATCH SET k second` in one pipeline. The key ended at `first` in about a third of the tries.

**Cause.** A batch's first key has no fixed place, so the client sent it to another node than the `SET`, at the same time.

**Fix so far.** `COMMAND` now names the third word as the key, and also the tag of `CS.DELTAG`. redis-py then kept the order in 200 of 200 tries, and can send both commands alone. Having it ask for the key [stopped its batches when a node died](batches-die-with-default-node.md).

**What is left.** A batch that begins with its `ID` goes to that word's node. go-redis goes by a table of its own, and takes a command's second word for its key. The node that gets the batch sees the same bytes as for a batch that was sent alone, which any node is promised to take. `MOVED` would put the batch last, and so break the opposite order.

**Test.** `TestABatchKeepsItsPlaceInAGoRedisClusterPipeline` is expected to fail, and passes with `SetFirstKeyPos`.
