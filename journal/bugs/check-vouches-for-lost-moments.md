# `restore --check` named moments whose files it had not read

Status: fixed.

**Found by** the tester of imports and restores.

**How it showed.** A segment from before the newest base was removed. The check called the archive whole, and named a moment that could not be restored. The archiver did not notice lost files either.

**Cause.** The check read only what a restore to the end needs, and took the span from the list of bases.

**Fix.** Without `--at` it reads every base, and the log from each to the next. Files that an archiver prunes meanwhile only narrow the span. With `--at` it names no span. The archiver lists its files at its start and at least hourly, and treats a missing one that the end needs as a gap.

**Cost.** A check reads the whole archive, which by default has about eight bases of each shard. The archiver notices missing files, but only a check finds damage within one.

**Test.** `TestACheckReadsTheFilesOfEveryMoment` and `TestAnArchiverMakesUpForALostFile`.
