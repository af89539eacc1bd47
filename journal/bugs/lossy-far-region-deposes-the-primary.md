# A far region that loses packets can still depose a healthy primary

Status: open.

**Found by** playing every story under 100 seeds. `TestS7AShardDoesNotMoveIntoARegionThatLosesPackets` failed under seed 39 at a loss of 50%, and then under 8 of 4,200. It has been shown only in the simulator.

**How it shows.** The far secondary's region loses half of what it sends, and a secondary takes the shard from a healthy primary. Writes under way get `UNKNOWN`. Under those eight seeds nothing was lost, and writes never stopped for 10 s.

**Cause.** [The earlier fix](lossy-region-takes-the-shard.md) leaves two ways.

- **The primary's turn runs out (S16), under five seeds.** Under seed 39 the far member's acknowledgements stall for over 4 s, while its pongs come in bursts. The primary begins to replace it after 2.8 s. Then a burst makes the link count as healing, so it withdraws, and begins again 1.4 s later.
  Its turn does not allow for that wait, so it offers the shard meanwhile. The near secondary accepts 34 ms after the eviction, before the new member's acknowledgement can have arrived. Under the other four it accepts 1.4 to 2.3 s after the eviction.
- **The far secondary takes over (S7), under three seeds.** Under 691 and 1921 it has suspected the primary on and off for seconds, and the primary has not dropped it. Under 1900 it asks nobody. These were not traced further.

**What was weighed.** None of these was built, since each changes when every failover happens.

| Option | Drawback |
|---|---|
| No offer for a round trip after an eviction | By the traces it would help under seed 39 alone. |
| An eviction renews the turn | A primary that changes members and commits nothing would keep the shard, which S16 exists to prevent. |
| A healing link excuses no member once the turn is over | The end of any long cut could evict sound members. |

**Test.** `TestS7ARegionThatLosesPacketsDeposesNoPrimaryElsewhere` plays those eight seeds, and is expected to fail. It requires that writes never stop for 10 s, and that the sync set leaves the region. The first story must still pass under every other seed.
