# A test sized its small disk by chance

Status: fixed.

**Found by** CI. `TestASnapshotTakesTheRoomOfTheOldCopyIfItFitsOnlyThere` then failed 9 of 21 runs on a busy machine, and 1 of 8 on an earlier build.

**Cause.** The test was wrong, and the product right. It gave the follower what its folder used, plus half a copy. That included up to 23 MiB of log, and at times 40 MiB of an unfinished compaction. The node frees both, so the snapshot often fitted beside the old copy, which the test then faulted for not having been freed.
My first guesses were that the follower had caught up from the log, and then that it still held all of its own. Its counters and the folder's sizes ruled both out.

**Fix.** The disk has room for one and a half copies beside the folder's fixed files. That is less than before, and the checks are unchanged. It passed 12 runs of 12.

**The same mistake elsewhere.** `TestASnapshotThatDoesNotFitWaitsForRoom` sized its disk the same way, and failed once in CI. Both tests now use one helper. It passed 8 runs of 8.
