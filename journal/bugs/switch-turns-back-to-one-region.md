# A shard that had just gained a second region could lose it again

Status: fixed.

**Found by** the review of the planner's fixes.

**How it showed.** In the planner's model, a cluster in one region gains a group with a far node. A shard that switches there commits in two regions from that moment.
If the far node or a near one was then silent for 5 s, the move turned back, and writes were confirmed in one region again with no operator's word.

**Cause.** Only the stage `copying` asked whether a move would [take a second region](../second-region.md).

**Fix.** A switch turns back to a group in one region only if an operator allows one region, or removes the far one. Until then its new group is repaired as if the move had ended.

**Cost.** If the far node fails during the switch, the shard waits for it, as it would have a moment later. `status` says so.

**Test.** `TestAShardThatHasGainedASecondRegionDoesNotTurnBack` and `TestAnOperatorCanTurnAShardBackToOneRegion` in `internal/placement`.
