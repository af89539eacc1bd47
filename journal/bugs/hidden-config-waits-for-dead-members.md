# A hidden config waits for two dead primaries

Status: open. [`--no-snapshot-restores`](../what-a-recovery-waits-for.md#without-restores) ends the wait.

**How it shows.** A primary dies, and its successor dies before it has settled its config. The control store then restarts, and [hides that config](../tentative-configs.md). If no running node's log shows the config's first entry as committed, the shard waits for the dead ones. Before configs were tentative, the third member took over.

| Case | Is the wait forced? |
|---|---|
| The successor died before its first entry had committed. | Yes. The others have the same disks as if those two had stored a rival between them, and the store had then revived this swap. |
| The store went down within a second of the swap, and stayed down for longer than `--keep-log`. | No. The first entry has committed, but the logs have dropped it, and with it the digest. A node would have to save that digest beside its seats. |

**Test.** `TestAShardOutlivesTwoPrimariesAndARestartOfTheStore` has both cases, and is expected to fail.
