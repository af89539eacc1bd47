# With nodes of 7647529, a rebuild rolled moved shards back

Status: ended. Programs of those releases can no longer run in a cluster, and the feature level has replaced the rules about them.

**Found by** the second tester of the erasing fixes.

**How it showed.** A first `recover` heard only a follower that had missed two moves, and refused. The old group returned, not yet upgraded, took the stale layout and refilled its freed copies. A second `recover`, with no flag, dropped 966 of 2,580 confirmed writes.

**Cause.** The guards of [the fix](stale-layout-refills-freed-copies.md) all live in the node. An earlier release neither offers its newer layout nor marks a copy as refilled, and the absence of a mark counted as evidence.

**Fix.** A rebuild begins by storing which copies such nodes hold, and only those count as their own. It leaves out a copy that has waited for an earlier rebuild, so emptying the store again hides nothing, although such a node drops the layout's basis and the stale layout then wins. A node that is upgraded meanwhile marks each copy that has no record and is below its floor.

Keeping the layout from old nodes would have cost less, but the store cannot treat one client differently, and they need it for the shards that have been rebuilt.

**Cost.** If two of a shard's nodes run an earlier release and start only after the rebuild began, `recover` [asks for `--accept-loss`](late-old-nodes-need-the-flag.md), although it then loses nothing if every node runs. The same holds for a rebuild that an earlier release's command began.

**Test.** `TestCopiesWithNoRecordOfAnUnfinishedRebuildAreNotIntact` and `TestARebuildKeepsItsOrigin`.
