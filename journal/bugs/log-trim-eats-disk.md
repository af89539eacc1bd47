# With 4,096 shards, trimming the log filled the disk

Status: fixed.

**Found by** the tester of storage.

**How it showed.** On nearly full disks, the log grew by itself from 4 MiB until no space was left. The nodes did not come back after a restart.

**Cause.** Before a segment goes, the base of every shard is written again. That was 160 kB, and a segment at the least budget is 128 KiB.

**Fix.** A trim takes as many segments at once as free three times what it writes. Restating only the shards that a segment concerns would write less, but changes what a replay may assume.

**Cost.** With very many shards on a nearly full disk, the log keeps as little as half of its budget.

**Test.** `TestTrimmingFreesMoreThanItWrites`.
