# A restore's renewal hid that a shard had lost its rows

Status: fixed.

**Found by** the second tester of the erasing fixes, in two ways.

**How it showed.** A loss was accepted during a restore, and `--resume` then exited with 0 although half of the rows were missing. In one way the promoted follower had no lock, and the run that still waited renewed the shard, which then passed for a finished one. In the other it had its lock, and the loss gave it a generation below the lock's, so the renewal made it look untouched.

**Cause.** Both judgements went by the generation after the renewal, which the renewal itself had just set.

**Fix.** A shard without its lock is not renewed, and the run ends with an error. If a shard is in a generation below its lock's although rows have been counted, the count goes back to zero before the renewal.

A loss could also come between those looks and the renewal. So a primary ignores a renewal of a shard that has no lock, and a run that counts on stored rows ends with an error if its last look finds a lower generation.

**Cost.** None, but for the rows that are stored again.

**Test.** `TestAShardThatHasLostItsLockIsNotRenewed`, `TestARenewalDoesNotHideThatRowsWereLost` and `TestALossJustBeforeARenewalIsNoticed`.
