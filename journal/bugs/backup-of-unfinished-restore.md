# A backup taken during a restore passed for whole

Status: fixed.

**Found by** the tester of backups and upgrades.

**How it showed.** It lacked a third of the rows. Restoring it replaced the new locks with the old ones, and then overwrote confirmed writes.

**Cause.** A restore's own keys were copied like any others.

**Fix.** A backup or an export that meets such a key fails. A restore of an older backup leaves them out and says so, and an import stops at one.

**Cost.** A cluster in which such a key was left over cannot be backed up until the key is deleted. The error names it.

**Test.** `TestARestoreThatHasBegunHoldsEveryShard` and `TestARestoresKeysInOldFilesAreNotStored`.
