# An import ended well after its cluster had lost the imported keys

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** During `--follow` the cluster lost its disks, and was recovered with `--accept-loss`. The cut-over exited with 0, with 50 of 1,000 keys.

**Cause.** The last check compares only the keys that changed last.

**Fix.** The import notes the generation in which it first wrote each shard. Each later write, and each check, fails if the shard has another.

**Cost.** One more read of each shard in a check.

**Test.** `TestAnAcceptedLossFailsTheCutOver`.
