# A control member with a full disk told the operator to empty its folder

Status: fixed.

**Found by** a trial of a member on a small file system, while working on [K24](k24-control-disk-full.md).

**How it showed.** etcd could not write a snapshot. At each start the member then said that its folder could not be used, and should be emptied. The folder was sound. An operator who did that on most members would have lost the store.

**Cause.** Every one of etcd's panics got the advice that was written for a damaged folder.

**Fix.** A panic that carries an error of the system, such as a lack of space or of file handles, names that error and says to keep the folder. Nodes tell damage from such errors by the same function.

**Cost.** None.

**Test.** `TestOnlyADamagedFolderIsGivenUp`.
