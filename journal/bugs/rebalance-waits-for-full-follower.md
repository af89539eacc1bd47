# `rebalance` waited without end for a follower whose disk had filled

Status: fixed.

**Found by** the tester of [the fix for a false rest](at-rest-while-disks-hold-moves.md).

**How it showed.** The command printed that the node lacked space and was catching up, and never ended. The manual promises an error.

**Cause.** It waited for every node with a copy that does not serve, and a full node's copies do not.

**Fix.** It waits only for those that have room.

**Cost.** None.

**Test.** `TestRebalanceDoesNotWaitForAFullNodeToCatchUp`.
