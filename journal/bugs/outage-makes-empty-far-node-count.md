# A short outage made an empty far node count as a second region

Status: fixed.

**Found by** the tester of moves and changes of shape.

**How it showed.** The first node of a second region was copying when the four old nodes were down for 12 s. After their return, no shard took a write or served a read for 90 s.

**Cause.** The planner hurried the newcomer while the others were silent, by taking away the mark that also said that it had no copy. Every commit then needed the far region.

**Fix.** At level 4, a hurried node [counts for a shard only once it has served it](../hosts-that-count.md). In the same case, writes are back 0.5 s after the old nodes. Nor is such a node chosen as a donor, or recruited ahead of one with a copy.

**Cost.** The shard stays in one region for the time of the copy, as it would have without the outage.

**Test.** `TestAnOutageMakesNoEmptyFarNodeCount` and `TestNoStepOfThePlannerStopsOrWeakensWrites` in `internal/placement`.
