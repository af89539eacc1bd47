# An accepted loss lifted the lock of an unfinished restore

Status: fixed.

**Found by** the tester of `cascade recover`.

**How it showed.** After `cascade recover --accept-loss`, the shard took deletes, which `--resume` then undid.

**Cause.** A lock counted only in a generation that a renewal had begun. The count of stored rows was also trusted after the loss.

**Fix.** A lock counts in every generation. It names the generation that the rows go into, and a run that finds a shard in another stores the rows again.

**Cost.** After such a loss, every `--resume` starts from the first row.

**Test.** `TestALockOutlastsEveryLaterGeneration` and `TestRowsThatALossMayHaveTakenAreStoredAgain`.
