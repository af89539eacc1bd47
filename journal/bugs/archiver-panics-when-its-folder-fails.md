# The archiver panicked if it could not begin a file

Status: fixed.

**Found by** the tester of imports and restores.

**How it showed.** A base fell due while no file could be made in the archive's folder.

**Cause.** `Begin` returned a draft with no file beside its error, and the caller discarded it.

**Fix.** Every store's `Begin` returns no draft with an error.

**Cost.** None.

**Test.** `TestAFolderThatFailsGivesNoDraft`.
