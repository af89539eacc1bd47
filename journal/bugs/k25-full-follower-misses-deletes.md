# A follower with a full disk never got the deletes that would free it

Status: fixed.

**Found by** the review of the journal, which admitted it. The scenario `all-disks-full` met it once.

**How it showed.** Its feed paused at a put that it had no room for. The keys were deleted later, but it stayed stale until it was given room.

**Causes.**

- A follower takes entries only in order.
- Its allowance for puts was a quarter of what was free when the disk became exhausted, and was never measured again. After a moment without any room it was zero, so the smallest put ended the feed.
- It took entries until its flush no longer fitted. It counted neither what it held in memory nor the feeds that were still on their way when it paused, and compactions and snapshots could take the flush's room.
- When a member's disk was full for a moment, the primary invited the paused follower, and sent it all that it had missed before it learnt of its disk.

The emulated disk of the fault tests had a fault of its own. It counted a linked file twice, and Pebble takes in each flush by linking it. So a flush that had fitted could leave no room for the manifest,
which then waited for good. That stalled one run in ten of this bug's test. The scenario's failure fits this and several of the causes, and its logs are gone. Sixteen more runs did not repeat it.

**Fix.** The allowance follows every measurement, the feed pauses while the flush still fits, and compactions and snapshots leave room for that. An exhausted follower tells a primary of its disk before it asks for entries. A copy that has stood still for 3 s then asks a fresh source for a snapshot, and stages only the difference.
It takes that only if it deletes more than it stages. The old copy stays whole, the patch passes rule S15, and no format or message changes.

A follower that lacks room for the new rows must [drop its copy first](follower-needs-room-twice.md), which came later.

**Cost.** Only a download shows whether keys were deleted. An exhausted follower therefore downloads its paused shards again and again, at up to 8 MiB and one try a second on average. A try ends as soon as the new rows do not fit.

**Tests.** `TestAFullFollowerGetsTheDeletesThatWouldFreeIt`, `TestAFollowerFeedsAgainOnALittleRoom`, `TestAFullFollowerSkipsToTheDeletesThatFreeIt`, `TestAFollowerWithoutRoomIsNotFedAsAJoinerInVain`,
`TestAFlushFitsWhereASnapshotOrACompactionStops`, `TestALinkTakesNoRoom` and `TestAShrinkMustFitAndFreeSpace`. `all-disks-full` no longer excuses it.
