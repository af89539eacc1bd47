# An archiver whose claim was deleted stored nothing more, and never exited

Status: fixed.

**Found by** the tester of backups, on real processes.

**How it showed.** Its claim was deleted from a working folder, as a clean-up by age would do. It went on trying for good, so no supervisor restarted it. The claims had brought this in.

**Cause.** It took an empty list of claims for a volume that is away.

**Fix.** If the storage shows its last segment and no claim, it ends with an error. Claiming again by itself could end a later run whose claim has gone too.

**Test.** `TestAnArchiverEndsIfAFileIsLostThatItCannotReplace`.
