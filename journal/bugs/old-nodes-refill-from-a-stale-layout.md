# With nodes of 7647529, a rebuild can still roll moved shards back

Status: open.

**Found by** the second tester of the erasing fixes.

**How it shows.** A first `recover` heard only a follower that had missed two moves, and refused. The old group returned, not yet upgraded, took the stale layout and refilled its freed copies. A second `recover`, with no flag, dropped 966 of 2,580 confirmed writes.

**Cause.** The guards of [the fix](stale-layout-refills-freed-copies.md) all live in the node. An earlier release neither offers its newer layout nor marks a copy as refilled.

**What is left.** Refusing while such a node answers is not enough: it has refilled by then, and after its upgrade the copy looks like its own. The store should keep an unfinished rebuild's layout from such nodes, or record which ones took it.

**Test.** `TestCopiesOfAnEarlierReleaseMayHaveBeenRefilled` is expected to fail.
