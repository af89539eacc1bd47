# A restore locked a cluster whose level was too low for the backup

Status: fixed.

**Found by** the tester of operations.

**How it showed.** A backup with a list went into an empty cluster that was held at level 4. The restore locked every shard, retried for a minute, and left them refusing reads and writes.

**Cause.** Nothing asked for the cluster's level, and the primary's refusal looked like an outage.

**Fix.** No node of this release serves below level 5. `restore`, `import` and the gateway refuse an earlier release's cluster below it, before they write anything.

**Test.** `TestAStoppedClusterOfAnEarlierReleaseStartsWhole`, for 6e8a7280.

**Cost.** A cluster at level 4 must be restored or imported into with its own release.
