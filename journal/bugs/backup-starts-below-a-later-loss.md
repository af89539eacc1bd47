# A restored backup can start below the positions of a later accepted loss

Status: open.

**Found by** the tester of the operator's tools, [for archives](restore-before-a-loss-has-lower-positions.md), where it is fixed.

**How it shows.** A cluster accepts a loss that skips generations, and a backup from before that is then restored. A read or a feed that has kept one of the old cluster's later positions gets `BEHIND` for good, where it should be answered or get `TRIMMED`.

**Cause.** A restore starts a fixed number of generations above its backup, which knows nothing of the loss.

**The fix that is left.** Leave more room in a renewal than losses can skip. That was not tried.

**Test.** `TestARestoredBackupStartsAboveALaterAcceptedLoss`.
