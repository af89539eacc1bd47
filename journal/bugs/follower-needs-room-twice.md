# A follower that needs a snapshot does not catch up unless its disk has room for what has changed

Status: fixed.

**Found by** the tester of storage.

**How it shows.** The follower refuses reads of that shard, and `cascade status` says that the snapshot does not fit. At first that took only a shard larger than the free space.

**Cause.** A snapshot is staged beside the old copy, so that a failure leaves that whole.

**The first fix.** After a snapshot has not fitted, the next try is a patch. It compares the donor's records with the old copy's, stages only those that differ, and adds them in one step.
It passes the same gate (S15), the copy is never empty, and neither the formats nor the messages change. It costs a second download, and a read of the old copy.
The tester of this fix found that it staged a record for each deleted row, so the deletion of a tag with 360,000 long keys did not fit into 190 MiB. A run of over 16 deleted rows now takes one range.

**The second fix.** The rows that were written while the follower was away still had to fit beside the old copy. Any way that keeps one whole copy at every moment needs that much.
Dropping the copy first was at first not built, for these reasons:

- The follower is a witness (S13). An empty copy does not count, but one that is refilled from a lagging donor would, with less than it has testified to. It would need a saved floor, which the released versions would ignore.
- A rebuild of the control store takes a copy's log as evidence of the epochs that it has seen.
- Nothing tells the follower whether the shard would fit afterwards. Followers with equal disks would all drop their copies together, and a recovery would then have no witnesses.

It is now dropped by the path that frees a copy after a move (S11, S15), which answers all three without a floor:

- That path needs a new proof, and here the proof must lie past the copy's log. So a primary works, and it has a later commit witnessed by others or stored as its watermark. The old testimony adds nothing to that.
- The empty copy is marked as refilled, so a rebuild does not take it for evidence.
- The follower first builds the snapshot's files into a counter. Raw bytes would not do, since rows shrink to about half. It counts as freed only the files that hold no other shard.

The price is one more download, and a stale copy less for the time of the refill. A small shard shares all its files with others, and is never dropped.

**Tests.** `TestAFollowerNeedsRoomOnlyForWhatHasChanged`, `TestAPatchStagesOnlyWhatDiffers`, `TestAShrinkMustFitAndFreeSpace` and `TestMatchesModel` show the patch.
`TestASnapshotTakesTheRoomOfTheOldCopyIfItFitsOnlyThere`, `TestASnapshotThatDoesNotFitWaitsForRoom` and `TestACopyIsGivenUpOnlyOnceTheShardHasGoneOn` show the rest.
