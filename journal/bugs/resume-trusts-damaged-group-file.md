# `backup --resume` finished a backup with a damaged file

Status: fixed.

**Found by** the tester of imports and restores.

**How it showed.** A file was cut short after its `--group` run. The last step ended well, and the backup could be neither restored nor resumed.

**Cause.** The last step only looked whether a finished group's files were listed. Elsewhere, any failure to read a file was taken for damage, and the file replaced.

**Fix.** The last step reads every file back. A shard is taken again only if its file is absent or wrong, and any other failure ends the run. Comparing sizes alone would miss a flipped bit.

**Cost.** One machine downloads the whole backup: about an hour for 4 TB at 10 Gbit/s, by calculation.

**Test.** `TestAFaultAtAnyCallToTheStorageLeavesTheResultExact`, in the part for groups.
