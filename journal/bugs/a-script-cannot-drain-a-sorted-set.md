# A script could not take 2,000 first members in a loop

Status: fixed.

**Found by** the tester of the fixes to scripts and requests.

**How it showed.** A loop of `ZRANGEBYSCORE ... LIMIT 0 1`, `ZREM` and `RPUSH` got `TOOLARGE` with 2,000 due jobs, each time, so the jobs never moved. f1b2a065 moved them, in quadratic time.

**Cause.** Each walk started at the range's edge, and passed all the write's own deletes. Walks had just begun to be charged for those.

**Fix.** A write's patch remembers up to eight gaps of a collection, in which a walk has found nothing. A later walk that starts in one goes straight to its end, and a name that is put there shortens it.
The primary's overlay keeps none, since it outlives a walk that has failed.

The tester also saw fewer `SPOP`s fit in one script. That had [another cause](two-thousand-pops-fit-by-chance.md).

**Test.** `TestAScriptCanDrainACollection`, `TestDrainingACollectionPassesEachDeleteAboutOnce` and `TestGapsHideNothing`.

**Cost.** A few small allocations for a walk that starts with 16 of its write's own deletes.
