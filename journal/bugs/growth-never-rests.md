# Growth from one region to three passed nodes back and forth for ever

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** Five nodes in one region got one more there and two in other regions. The sync sets then changed 2.6 times a second without end, the new group got no shard, and `cascade rebalance` never returned.

**Cause.** A new group took its share of the first region, which left the old group short. That one then took the same nodes back, since the new group could spare no far node.

**Fix.** A new group takes a node beyond its share of all nodes only if it can give one of another region in return.

**Cost.** None.

**Test.** `TestGrowthFromOneRegionToThreeComesToRest` in `internal/placement`.
