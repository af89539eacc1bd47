# A slow backup never got past a shard's large collections

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A throttled command needed over 40 s to write them out. It lost its donor, and began the shard again each time.

**Cause.** It read nothing from the donor while it wrote a collection's members.

**Fix.** From the first large collection on, rows wait in the temporary file too, and are written out once the donor has finished.

**Cost.** `$TMPDIR` needs room for all of such a shard.

**Test.** `TestNoDonorWaitsWhileALargeCollectionIsWrittenOut`.
