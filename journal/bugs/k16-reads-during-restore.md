# Reads of a half-restored shard found keys missing

Status: fixed.

**Found by** the review of the manual, which admitted it.

**How it showed.** During a restore, or after an interrupted one, a read said that a key of the backup was absent. That included a read after a position of the old cluster.

**Cause.** Only writes looked at the lock.

**Fix.** A node looks at the lock before its first answer in each generation of a shard, and refuses while it is there. Once the restore has ended, a read after an old position is answered from the restored data. A bare position names no cluster, and a client that read the empty cluster holds such a position by right. A token does name its cluster, and is refused.

**Cost.** One comparison for each read. Reads wait for the end of a restore.

**Test.** `TestARestoreThatHasBegunHoldsEveryShard`.
