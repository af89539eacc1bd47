# A resumed restore kept the wrong rows of a damaged download

Status: fixed.

**Found by** the tester of imports and restores.

**How it showed.** One bit flipped in the download from which a restore stored its rows. The run failed, `--resume` ended well, and one row of 10,000 was not the backup's.

**Cause.** The second reading of a file was checked only at its end, when its rows were stored and counted.

**Fix.** The first reading keeps a SHA-256 for each 4 MiB of a file that passes. The second gives out a block only once it matches, and fetches it once more if it does not. Spooling whole files was rejected, since a restore from a folder would then need room in `$TMPDIR`.

**Cost.** 4 MiB of memory for each file that is being stored, 8 MB for each TB of the backup, and a second hash in the check.

**Test.** `TestNoRowOfABadDownloadIsStored`.
