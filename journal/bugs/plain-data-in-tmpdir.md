# An encrypted backup or restore left plain data in `$TMPDIR`

Status: fixed.

**Found by** a review of the limits that the manual stated.

**How it showed.** Large collections and an archive's logs were written to temporary files in the clear. Those had no names, but their blocks stayed on the disk.

**Cause.** Only the files of the backup itself were encrypted.

**Fix.** Every temporary file of a backup, restore or export is encrypted with AES-CTR, under a random key that is only in memory.

**Cost.** One more pass of AES over such data.

**Test.** `TestASpoolHoldsNothingInTheClear`.
