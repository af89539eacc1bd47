# A hidden config waits for two dead primaries

Status: open. [`--no-snapshot-restores`](../what-a-recovery-waits-for.md#without-restores) ends the wait.

**How it shows.** A primary dies, and its successor dies before the first entry of its config has committed. The control store then restarts, and [hides that config](../tentative-configs.md). The shard waits for the dead ones. Before configs were tentative, the third member took over.

**The wait is forced.** The others have the same disks as if those two had stored a rival between them, and the store had then revived this swap.

**A second case is fixed.** The first entry had committed, but the store was down for longer than `--keep-log`, so the logs had dropped that entry and its digest. A copy now saves the digest in its seats when it applies the entry.
That records the very fact on which a log reveals a config, so the argument is unchanged. A copy that got the entry only in a replay or a snapshot has no such record.

**Test.** `TestAShardOutlivesTwoPrimariesAndARestartOfTheStore` is expected to fail. `TestS20ASavedFirstEntryRevealsAConfigThatTheLogsHaveDropped` has the second case.
