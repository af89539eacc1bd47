# After a finished restore, one group's accepted loss made `--resume` undo deletes in every other shard

Status: fixed.

**Found by** the tester of the erasing fixes.

**How it showed.** A follower that had died during the restore was promoted, and brought its lock back. `--resume` then locked every shard of the live cluster, and stored the whole backup again. In the other order, a promoted copy that was older than its lock opened the shard, and `--resume` undid the deletes that it had taken since.

**Cause.** The [fence](../restore-locks.md) itself brought the first case: any sign that a restore had begun made a run lock every shard.

**Fix.** Once a restore has begun, only a shard that still has its lock gets rows. The run names the others, and fails if a loss may have left one short.

**Cost.** A shard whose lock an accepted loss has taken is not restored.

**Test.** `TestALockThatComesBackReopensNoOtherShard` and `TestShardsThatALossHasOpenedAreReported`.
