# A replacement for the dead one of three hosts stopped all writes while it copied

Status: fixed.

**Found by** the tester of moves and changes of shape.

**How it showed.** One of three hosts was dead, and writes went on. A new node was started, as `status` advised. With 256 MiB behind a link of 100 Mbit/s, no shard took a write for 22 s.

**Cause.** The mark of a newcomer meant both "is paced" and "has no copy". The planner took it away to hurry the copy, so the empty node counted as a fourth host, and writes waited for a third disk.

**Fix.** At level 4, the layout [lists the keepers that have yet to serve a shard](../hosts-that-count.md), and those do not count. The need for three disks begins only when four hosts serve at once. In the same case, the longest gap between writes is now 0.1 s.

**Cost.** Writes stay on two disks for the time of the copy, as they were before it.

**Test.** `TestThreeHostsWithAReplacementAreStillThree`, `TestARemovalLeavesThreeHostsBesideAnEmptyOne` and `TestNoStepOfThePlannerStopsOrWeakensWrites` in `internal/placement`.
