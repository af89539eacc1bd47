# A region that lost packets could take a shard, and stop its writes

Status: fixed.

**Found by** putting a story's loss back from 15% to 50%, and then losing packets in both directions.

**How it shows.** The far secondary's region loses half of its packets. That member deposes a healthy primary, and recruits a neighbour. Writes crawl until the shard [leaves that region](lossy-region-stops-writes.md) again, and under one seed of 250 they stopped for 10.2 s. Nothing was lost.

**Cause.** The secondary's links to both other members stalled at once, which looks like the loss of their region. It checked only that it was not deaf.
Meanwhile the primary replaced it with its neighbours, since those are nearest, and each of them could do the same.

**Fix.** A secondary with nobody to ask also pings the other regions. If all of them stall, it gives the primary 3 s to replace it, as it does when the other secondary disagrees.
A primary whose far member fails after earlier stalls looks for the replacement in another region first.

| Rule | Seeds in which the primary was deposed: loss one way | Both ways |
|---|---|---|
| Before, in 15 to 20 s | 4 of 250 | 31 of 250 |
| The secondary waits only if the third region has answered meanwhile, in 10 s | 0 of 300 | 12 of 300 |
| It waits if every third region stalls, in 10 s | 1 of 300 | 2 of 300 |
| The same, and the primary recruits elsewhere, in 10 s | 0 of 300 | 0 of 300 |

Asking only the nearest third region made the loss of two regions of six take 4.1 s, where it takes 1.3 s.

At 15% loss, one seed of 100 later showed another way. Only the secondary's pings to the primary were stuck, for over 3 s, so it overruled the other secondary. The primary had not dropped it, since acknowledgements still came and it counted as busy.
A secondary whose proofs are fresh now waits 6 s, which outlasts the primary's longest wait.

**Price.** If the primary's region really is lost while all of the survivor's far links stall, the takeover comes up to 3 s later. The fix has not run under real loss, and [about one seed in 500 still deposes the primary](lossy-far-region-deposes-the-primary.md).

**Tests.** `TestS7AShardDoesNotMoveIntoARegionThatLosesPackets` and `TestP5HoldsWhenTheFarSecondarysRegionLosesPacketsBothWays`.
