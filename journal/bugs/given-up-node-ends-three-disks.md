# On four hosts, writes were confirmed on two disks once a dead node was given up

Status: fixed.

**Found by** the tester of moves and changes of shape.

**How it showed.** A cluster that began on three nodes got a fourth. One node died and was given up, and nobody removed it. After a second death, the last two confirmed writes.

**Cause.** With `--followers 0`, three nodes filled the group, so the planner took the dead one out of it. The need for three disks was counted from the nodes in the group. A transfer, the drain of a laggard and a move to a smaller group could lower it in the same way.

**Fix.** At level 4, [no step of the planner lowers the need](../hosts-that-count.md). The planner also keeps a fourth host in its group, dead or alive, until another host has its copies.

**Cost.** Such a group now waits when two of its four hosts are down, as one with a follower always did. A cluster with `--followers 0` that has had a fourth host splits into groups of three only on an order.

**Test.** `TestAFourthHostThatIsGivenUpCountsUntilItIsRemoved`, `TestFourHostsAreSplitIntoThreesOnlyOnAnOrder`, `TestNoLaggardIsDrainedThatIsAFourthHost` and `TestNoStepOfThePlannerStopsOrWeakensWrites` in `internal/placement`.
