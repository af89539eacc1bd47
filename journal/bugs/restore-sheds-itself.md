# A restore of many shards gave up on its own reads

Status: fixed.

**Found by** the tester of the fixes for the operator's tools.

**How it showed.** With 512 shards and nodes that answered in over 100 ms, `restore` ended with `OVERLOADED` within seconds, and left the shards locked. The manual promises that it waits out an overload for a minute. Nothing was lost.

**Cause.** Each shard's lock is taken after a read of the head shard, up to 1,024 at once. The command's own router sheds the reads that queue for one slow shard, and only writes were repeated after that.

**Fix.** Every read of backup, restore and export is repeated after `OVERLOADED`, for the same minute.

**Cost.** None.

**Test.** `TestABurstOfReadsWaitsForASlowShard`.
