# A slow export kept deleted values on its donor's disk

Status: fixed.

**Found by** the tester of storage, from the code.

**How it showed.** An export was slowed to 26 s by pauses, with `--erase-within 12s`. A value that was deleted meanwhile was still in the donor's state 16 s later, and left only when the export ended.

**Cause.** An open snapshot keeps the files that a purge has replaced, and a reader could keep one open for any time.

**Fix.** A node ends a client's snapshot after two thirds of the setting. The other third is the age that its files' deleted rows may have had at the start.

**Cost.** A backup or an export fails, and says why, if it needs longer than that for one shard: 112 hours by default. Snapshots for other nodes have [limits of their own](slow-copy-outlasts-erasure.md).

**Test.** `TestASlowReaderDoesNotKeepOldFiles`. The first fix let the reader try every other node, for 30 passes and in silence. `TestAReadThatOutlastsTheTimeForErasureIsNotRepeated` shows that.
