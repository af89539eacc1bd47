# Writes can stop for over 10 s while a region loses half of its packets

Status: fixed.

**Found by** the tester of the core.

**How it shows.** Half of the packets that leave the primary's region are lost, and the other two regions are healthy. Writes usually stop for 2 to 9 s at a time, and in about one run of eight for 12 to 22 s. P5 allows 10 s. No loss or wrong answer was seen.

**Cause.** Each connection stalls by itself while TCP waits to retransmit, so the region is never silent for long. That has two effects.

- The primary blames its far secondary, evicts it, and recruits another far node over the same links. The far member takes over only after an unbroken silence, and the near one shares the bad links.
  With every control member outside the region, two runs of 16 had gaps of 13 and 14 s. The recruit took over 10 and 15 s after it had joined. Which wait held it back for so long was not traced.
  The simulator, whose store loses no packets, had such a gap on 8 seeds of 900.
- A control leader in that region stays while a follower hears its heartbeats, which take another connection than its entries. Calls then time out, and no sync set can change.
  In one run the members' metrics showed such a leader staying for 11 s, and writes stopped for 9 s. In another it was replaced after 4 s, and they still stopped for 12.5 s.

**Fix.** The far secondary compares regions. It takes over once its links to both other members have stalled five times in all, neither has lately said that it is busy, and proofs are late.
It must also have a full set outside that region which has answered for a second without a stall, and it [brings that set along](../one-swap.md).

| Rule | Seeds | Gaps over 5 s | Over 10 s |
|---|---|---|---|
| Before | 900 | 157 | 8 |
| Four stalls, and the region then counts as silent for 10 s | 900 | 1 | 0 |
| Five stalls, and the region is only avoided | 900 | 16 | 2 |
| Five stalls, a second without one elsewhere, and no takeover without a full set | 1,800 | 9 | 0 |

The first rule would have stopped a shard that needs a disk in that region. Under the second, the old primary stayed a member, saw the same stalls from its side, and took the shard back again and again.

A control member whose swap is slow now tries a write of its own. If nothing commits for 1 to 2 s while a linearizable read is prompt, it stands for election. Slow disks and its own bad links fail that read, so they depose nobody.
Asking the leader for a handover cannot work, since Raft first waits for the successor to have its entries.

**What is left.** The shard stays if no full set can be had elsewhere, as in a cluster of two regions, and at feature level 1. An etcd of your own keeps its leader. [Those cases are open](lossy-region-with-nowhere-to-go.md). Neither fix has run under real loss.

**Tests.** `TestP5HoldsWhenARegionLosesHalfOfItsPackets` and `TestS7AShardLeavesARegionThatLosesPackets` in `internal/lab/sim`, and `TestALeaderWhoseEntriesStallGivesWay` in `internal/cluster/control`.
The last one started plain etcd, which no code of Cascade could have changed, so it now runs the watch beside each member.
