# A follower that needs a snapshot does not catch up unless its disk has room for what has changed

Status: open.

**Found by** the tester of storage.

**How it shows.** The follower refuses reads of that shard, and `cascade status` says that the snapshot does not fit. At first that took only a shard larger than the free space.

**Cause.** A snapshot is staged beside the old copy, so that a failure leaves that whole.

**What is fixed.** After a snapshot has not fitted, the next try is a patch. It compares the donor's records with the old copy's, stages only those that differ, and adds them in one step.
It passes the same gate (S15), the copy is never empty, and neither the formats nor the messages change. It costs a second download, and a read of the old copy.
The tester of this fix found that it staged a record for each deleted row, so the deletion of a tag with 360,000 long keys did not fit into 190 MiB. A run of over 16 deleted rows now takes one range.

**What is left.** The rows that were written while the follower was away must still fit beside the old copy. Any way that keeps one whole copy at every moment needs that much.
Dropping the copy first was not built, for these reasons:

- The follower is a witness (S13). An empty copy does not count, but one that is refilled from a lagging donor would, with less than it has testified to. It would need a saved floor, which the released versions would ignore.
- A rebuild of the control store takes a copy's log as evidence of the epochs that it has seen.
- Nothing tells the follower whether the shard would fit afterwards. Followers with equal disks would all drop their copies together, and a recovery would then have no witnesses.

**Tests.** `TestAFollowerNeedsRoomOnlyForWhatHasChanged`, `TestAPatchStagesOnlyWhatDiffers`, `TestAShrinkMustFitAndFreeSpace` and `TestMatchesModel` show the patch. `TestASnapshotThatDoesNotFitWaitsForRoom` overwrites every row, and is expected to fail.
