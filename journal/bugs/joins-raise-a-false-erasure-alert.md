# Joins made a donor's `cascade_erased_until_seconds` too old

Status: fixed.

**Found by** the tester of the operator's fixes. It came from [the fix of that metric](erased-until-claims-too-much.md).

**How it showed.** Four nodes joined a healthy cluster, 4 s apart, with `--erase-within 45s`. On two donors the metric grew 48 s old, which fires the advised alert, while the oldest value on their disks was 36 s old.

**Cause.** Each turn of the log charged its oldest entry to the newest stretch. An entry that was held through two turns was copied forward only in the first, so it left the disk a turn before the second charge ended.

**Fix.** A stretch is charged only with the entries that lie in it. In three runs of the same case, the greatest age was 40.3 s.

**Test.** `TestAnOldEntryCountsOnlyAgainstItsOwnStretchOfTheLog`.
