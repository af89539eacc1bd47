# A stalled backup run spoilt the backup that another had finished

Status: fixed.

**Found by** the tester of backups.

**How it showed.** A run to a bucket was paused, `--resume` finished the backup, and the first run was then ended. The backup was unfinished again.

**Cause.** A bucket has no locks, and every run wrote the manifest and the shards' files without a condition. A late upload could replace a listed file in the same way.

**Fix.** Each run takes a claim, and keeps its progress there. It replaces a file only at the version that it saw while the claim held. Where a bucket cannot test that, later runs use names of their own. See [the design](../fencing-backups.md).

**Cost.** Four small requests for each file. On a bucket without conditional writes, a backup that several runs wrote has format 4, which `c8817e44` refuses.

**Test.** `TestAFaultAtAnyCallToTheStorageLeavesTheResultExact`, with calls that land late or are overtaken.
