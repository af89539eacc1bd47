# A resumed restore reported its own rows as an application's keys

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** After a kill, `restore --resume` said that 27,226 keys had existed and were left as they were, although no application had written any.

**Cause.** It counted every row whose key was there, and a killed run stores rows ahead of its count.

**Fix.** A run that finds the locked cluster empty notes that in its first lock. No application can have written since, so later runs count nothing.

**Cost.** One more write. If an application did write before the locks, a resumed run's count can still include rows of the killed run. Telling those apart would mean reading every stored row.

**Test.** `TestAResumedRestoreDoesNotCountItsOwnRowsAsKept`.
