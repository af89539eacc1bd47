# A segment of another archive ended a replay early

Status: fixed before any release.

**Found by** the tester of backups, by reading.

**How it showed.** One segment was replaced by that of the same number from a later archive of the same cluster. The check passed, and a restore lacked every write since the base.

**Cause.** Only the chain of entries was checked. The foreign segment had no entry for the shard, and said that the log was whole through a later time.

**Fix.** After each segment, a replay must stand at the position and hash that its header states.

**Test.** `TestASegmentOfAnotherArchiveIsRefused`.
