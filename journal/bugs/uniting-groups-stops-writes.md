# Uniting two groups stopped the writes of working shards

Status: fixed.

**Found by** the tester of moves and changes of shape.

**How it showed.** Two groups of three hosts had each lost one, and went on writing. When the planner united them, no shard took a write for 21 to 30 s. A union with the only group in two regions likewise stopped the other's shards until the far node had copied them.

**Cause.** Each group's nodes became holders of the other's shards at once, and counted as hosts and regions before they had any data.

**Fix.** At level 4, [they count for a shard once they have served it](../hosts-that-count.md).

**Cost.** The layout lists those nodes for each shard until they serve it.

**Test.** `TestUnitedGroupsNeedThreeDisksOnlyOnceTheyHaveCopied`, `TestAUnitedShardNeedsTheFarNodeOnlyOnceThatHasCopiedIt` and `TestNoStepOfThePlannerStopsOrWeakensWrites` in `internal/placement`.
