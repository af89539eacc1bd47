# `recover` said that locked shards took writes

Status: fixed.

**Found by** reading [the fix of the same report in `status`](healthy-under-a-restore.md), and then shown on real processes.

**How it showed.** After a rebuild during an unfinished restore, `cascade recover` printed "Shards recovered and taking writes" for shards that refused every write.

**Cause.** It asked only whether each primary could commit.

**Fix.** It counts the shards whose primaries refuse writes apart, and gives their reason. That covers full disks too.

**Cost.** None.

**Test.** `TestALockedShardIsNotSaidToTakeWrites`.
