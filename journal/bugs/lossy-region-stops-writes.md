# Writes can stop for over 10 s while a region loses half of its packets

Status: open.

**Found by** the tester of the core.

**How it shows.** Half of the packets that leave the primary's region are lost, and the other two regions are healthy. Writes usually stop for 2 to 9 s at a time, and in about one run of eight for 12 to 22 s. P5 allows 10 s. No loss or wrong answer was seen.

**Cause.** Each connection stalls by itself while TCP waits to retransmit, so the region is never silent for long. That has two effects.

- The primary blames its far secondary, evicts it, and recruits another far node over the same links. The far member takes over only after an unbroken silence, and the near one shares the bad links.
  With every control member outside the region, two runs of 16 had gaps of 13 and 14 s. The recruit took over 10 and 15 s after it had joined. Which wait held it back for so long was not traced.
  The simulator, whose store loses no packets, had such a gap on 8 seeds of 900.
- A control leader in that region stays while a follower hears its heartbeats, which take another connection than its entries. Calls then time out, and no sync set can change.
  In one run the members' metrics showed such a leader staying for 11 s, and writes stopped for 9 s. In another it was replaced after 4 s, and they still stopped for 12.5 s.

**What is left.** No fix was tried. A primary could hand over once a second far member has failed it, and a control leader once its commits are slow. Both rules would also depose healthy ones that are only busy, and need long tests under load.
Cutting the region off altogether costs 1.6 s.

**Tests.** `TestP5HoldsWhenARegionLosesHalfOfItsPackets` in `internal/lab/sim` shows the first effect, and `TestALeaderWhoseEntriesStallGivesWay` in `internal/cluster/control` the second. Both are expected to fail.
