# The planner moved shards out of their second region

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A group's only far node was given up. Its successor and three near nodes were then started together. The planner formed a group in one region and moved shards to it, and the loss of that region lost 20 of 40 keys.

**Cause.** A group whose far node was dead counted as confined, so one more confined group seemed no worse. And only the shards of a closing group were kept out of confined groups. Moves for balance or for room were not.

**Fix.** One rule chooses the targets of every move: a shard that needs two regions goes only to a group that has them. A move whose target loses them is called off. A group that has lost its far node excuses no confined one. A drained far node stays until it has a successor, also if it never had a seat.

**Cost.** Groups in one region may get fewer shards than the others, or none, until they have a far node.

**Test.** `TestNoShardIsMovedOutOfItsSecondRegion` and `TestADeadFarNodeIsNoExcuseForAGroupWithinOneRegion` in `internal/placement`.
