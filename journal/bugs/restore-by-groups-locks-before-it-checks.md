# A restore by groups locked the cluster for a damaged backup

Status: fixed.

**Found by** the reader who listed the promises, as a contradiction in the manual.

**How it showed.** `restore --begin` took a backup with a truncated file. The run for its group then failed, and the cluster stayed locked for a restore that could never end.

**Cause.** `--begin` read only the manifest, to keep the reading spread over the groups' machines.

**Fix.** Every run that takes the locks first checks the files that are still to be stored.

**Cost.** One machine reads and hashes the whole compressed backup before the groups start. For an archive it also reads the segments, and keeps none.

**Test.** `TestARestoreByGroupsLocksNothingForADamagedBackup`.
