# `restore --resume` left out the shards that an earlier release had yet to lock

Status: ended. A restore that a release before 3b92399 began is now refused, so the rule below has gone.

**Found by** the tester of the operator's tools.

**How it showed.** A cluster had been restored into once, and emptied. A second restore by `7647529` was interrupted while it locked the shards. After the upgrade, `--resume` reported success with 1,202 of 5,000 rows.

**Cause.** That release writes the progress key first. A shard with no lock and a renewed generation passed for finished, although the renewal was from the first restore.

**Fix.** If an earlier release's progress key counts no rows, it has finished no shard, so the restore has not begun. A run that takes it over notes that in its first lock until it has all the others, in case it is killed too.

**Cost.** One more write in such a run.

**Test.** `TestARestoreThatAnEarlierReleaseBeganIsRefused`.
