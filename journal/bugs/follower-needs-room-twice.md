# A follower that needs a snapshot does not catch up unless its disk holds the shard twice

Status: open.

**Found by** the tester of storage.

**How it shows.** The follower refuses reads of that shard, and `cascade status` says that the snapshot does not fit.

**Cause.** A snapshot is staged beside the old copy, so that a failure leaves that whole.

**What is left.** A copy that no config lists could be dropped first, through rule S15 and after its proof is withdrawn. That has not been tried.

**Test.** `TestASnapshotThatDoesNotFitWaitsForRoom`.
