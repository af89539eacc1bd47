# Resuming a restore of 99a3844 brought deleted keys back

Status: ended. A restore that a release before 3b92399 began is now refused, so the rule below has gone.

**Found by** the manual, which admitted it.

**How it showed.** Release 99a3844 began a restore and was interrupted. An application deleted a key beyond the last row that had been counted. After the upgrade, `restore --resume` stored that key again.

**Cause.** The count of stored rows was taken to show that the restore had begun, and so that every shard had been locked since. That release locked nothing.

**Fix.** A restore has begun only if no shard is still without a lock in its first generation. Otherwise `--resume` goes on only if the cluster is empty, or if every row is counted already.
Nothing else is safe, since a deleted key leaves no trace once the log is trimmed.

**Cost.** Such a restore must be finished before the upgrade, or done again in a new cluster, even if no application came near it.

**Test.** `TestARestoreThatAnEarlierReleaseBeganIsRefused`.
