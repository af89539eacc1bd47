# A wave stopped a shard that needed all three of its hosts

Status: fixed.

**Found by** the tester of the fixes to placement, waves and upgrades.

**How it showed.** One of four containers moved onto another's machine, and its shards still needed three disks. `cascade waves --next` named a host as safe, and writes stopped for the 25 s that it was away.

**Cause.** A wave could always take one host, which assumed that three hosts go on with two. A need that the layout [holds](../hosts-that-count.md) breaks that. No release had this bug.

**Fix.** No wave is given out that leaves such a shard under three serving hosts. The command names the shard, and waits. A container's move also [no longer holds the need](renamed-host-needs-three-disks-for-good.md), but a shard's move to three hosts does.

**Cost.** Such a cluster needs a fourth host before a rolling restart.

**Test.** `TestNoWaveTakesTheThirdDiskThatAShardNeeds` in `internal/admin/waves`.
