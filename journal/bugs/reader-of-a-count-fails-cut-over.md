# A reader with `PFCOUNT` failed the cut-over

Status: fixed.

**Found by** the tester of outside systems.

**How it showed.** The import said that the source was still being written.

**Cause.** `PFCOUNT` caches its answer in the value, so the source replicates it.

**Fix.** The key is copied again, and the command does not count as a write.

**Test.** `TestAReaderOfACountIsNoWriter`.
