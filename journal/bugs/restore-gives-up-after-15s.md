# A restore waited out an outage for only 15 s whenever it was reading

Status: fixed.

**Found by** the tester of backups and upgrades.

**How it showed.** It failed during an outage of 25 s, although the manual promises a minute.

**Cause.** Its reads had the router's default timeout.

**Fix.** Every read of a backup, export, restore or import has the minute that their writes have.

**Cost.** A backup of a shard that is down fails after a minute, where it failed after 15 s.

**Test.** `TestARestoreWaitsOutAnOutageWhileItReads`.
