# A stalled restore woke after its successor had finished, and damaged the cluster

Status: fixed.

**Found by** the tester of backups and upgrades.

**How it showed.** It wrote its progress key again, so that another `--resume` undid deletes. Or it locked shards that nothing would ever unlock.

**Cause.** A lock named no run, and the progress key and new locks were written without a condition.

**Fix.** Every write of a run checks the version of its shard's lock, and `--resume` writes each lock again. [The locks of a restore](../restore-locks.md) has the design.

**Cost.** Two reads and a write for each shard at the start of a run.

**Test.** `TestARunThatWasOverruledChangesNothing` and `TestAResumedEndLeavesShardsInUseAlone`.
