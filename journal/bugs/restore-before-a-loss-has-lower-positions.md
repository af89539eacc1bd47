# A restore to before an accepted loss gave positions below the old cluster's

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** The loss took a shard to generation 18, and a restore to the moment before it began generation 8. A position from the old cluster then got `BEHIND` for good.

**Cause.** The new generation followed only the bases of that moment.

**Fix.** It also follows the ends of the archive's logs. For a single backup, [the bug is still open](backup-starts-below-a-later-loss.md).

**Test.** `TestARestoreToBeforeAnAcceptedLossStartsAboveThatLoss`.

**Cost.** None.
