# A restore took other writes at first, and then undid confirmed deletes

Status: fixed.

**Found by** the tester of backups and upgrades.

**How it showed.** Deletes that were confirmed in the first seconds of a restore, or at any time after it was interrupted then, came back with the backup's values.

**Cause.** A lock counted only after its shard's renewal, and renewals go 16 at a time.

**Fix.** A lock counts from its own entry. Every shard is locked before the first renewal, and only then does the restore count as begun. [The locks of a restore](../restore-locks.md) has the design.

**Cost.** A primary looks its shard's lock up once, at its first write. Clients can no longer write keys that start with `cascade:restoring:`.

**Test.** `TestARestoreThatHasBegunHoldsEveryShard`, `TestARestoreThatNeverBeganLetsGoOfAClusterInUse` and `TestOnlyAnAdminLocksAShard`.
