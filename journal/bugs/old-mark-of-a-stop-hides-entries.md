# An old mark of an orderly stop hid synced entries

Status: fixed, and never released.

**Found by** asking how the mark that [the log's summaries](../log-summaries.md) added could be stale.

**How it showed.** `head` and `closed.draft` were put back from an earlier stop, and the segments stayed, as after a partial restore. The log then opened without its later entries, and reported no damage.
Unless the note or the folder's own checks told of the restore, a member would have kept its boots (S9). It would also have written over sectors that were not blank.
Before there was a mark, an old `head` cost no entry.

**Cause.** A start read nothing past the end that those two files agreed on.

**Fix.** It believes them only if the next sector is blank, which costs one read. Otherwise it reads on, and finds every entry.

**Test.** `TestAnOldMarkOfAnOrderlyStopHidesNoEntry`.
