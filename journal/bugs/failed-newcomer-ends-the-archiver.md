# A second archiver that could not start ended the healthy one

Status: fixed.

**Found by** the tester of backups, on real processes.

**How it showed.** The second could write the bucket, but not read the segments. Both exited. The claims had brought this in.

**Cause.** It took its claims before it read anything.

**Fix.** It reads the state of every group before it claims any.

**Test.** `TestAnArchiverThatCannotReadTheArchiveTakesNothingOver`.
