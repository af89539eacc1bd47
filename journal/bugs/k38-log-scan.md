# A restart reads the whole log before the node answers

Status: open.

**Found by** the run on separate machines.

**How it shows.** When every member restarts, writes wait for that scan. With 268 MB of log on a disk that reads 25 MB/s, they waited 16 to 19 s.

**Cause.** The log has no index on disk, and the scan also shows that no synced record is missing.

**What is left.** Skipping the part that the state holds needs a saved index, and a later check of that part. That has not been tried.

**Test.** `TestOpenDoesNotReadWhatTheStateHolds`.
