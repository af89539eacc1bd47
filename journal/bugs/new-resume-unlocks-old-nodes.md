# During an upgrade, `restore --resume` undid confirmed deletes

Status: ended. A restore that a release before 3b92399 began is now refused, so the rule below has gone.

**Found by** the tester of the erasing fixes.

**How it showed.** On nodes of `7647529`, the new command opened the shards while it ran. After a restore that `99a3844` had begun, it started again from the first row.

**Cause.** Those nodes ignore a lock that is written in the current generation, and nothing checked their release. A missing lock was also taken for a loss.

**Fix.** `restore` refuses a cluster in which a node of an earlier release answers. A restore without locks [is refused](unlocked-restore-revives-keys.md), unless it has every row.

**Cost.** An unfinished restore must be finished before the upgrade, or after all of it.

**Test.** `TestARestoreThatAnEarlierReleaseBeganIsRefused`.
