# `recover` said that locked shards took writes

Status: fixed.

**Found by** reading [the fix of the same report in `status`](healthy-under-a-restore.md), and then shown on real processes.

**How it showed.** After a rebuild during an unfinished restore, `cascade recover` printed "Shards recovered and taking writes" for shards that refused every write.

**Cause.** It asked only whether each primary could commit.

**Fix.** It counts the shards whose primaries refuse writes apart, and gives their reason. That covers full disks too.

At first it took that from the nodes' status, which misses a lock from before the renewal that is only on the disk. After a restart, 112 of 128 locked shards still passed for writable. It now reads each lock.

**Cost.** One read for each recovered shard.

**Test.** `TestALockedShardIsNotSaidToTakeWrites`.
