# What a failover among busy machines waited for

**Problem.** The simulator's guard of a busy failover, `TestS10BusyMembersOfALargeGroupFailOverInOneSwap`, met its 2 s only under its own seed. Ten more bytes in the start entry lost it.
On real busy machines a dead primary's gap was [2.3 to 3.3 s](rig-runs.md). The sync set was whole after 1 s, so I billed each member's processor time by its cause, and listed every dial.

The runs are `TestTimeline` with `-slice.cores 0.15 -slice.hiccup 0 -slice.for 4s`. Cells give the mean gap in seconds, over 6 to 16 seeds. Each row includes those above it. One seed's gap varies by about 0.15 s.

| Step | The primary's machine fails | A secondary's pauses |
|---|---|---|
| Before | 2.19 | 1.91 |
| With [tentative configs](tentative-configs.md) | 2.27 | 2.00 |
| A new sync set opens its spare links only after 2 s | 2.24 | 1.78 |
| A short backlog leaves with a link's first new writes | 1.88 | 1.78 |
| A member keeps both lanes open to each region's deputies | 1.96 | 1.55 |
| The better successor claims 150 ms before its patience ends | 1.87 | |
| It asks the other secondary then too, and that one answers by the same shorter patience | 1.78 | |
| The follower that would be recruited first keeps a member's links | 1.74 | 1.53 |

The lag at p99 after the primary's death fell from 160 to 67 ms, and after the secondary's pause from 390 to 350 ms. So the second still misses the aim of 100 ms above calm. The first four rows ran before other changes of the credits and of roles.

- **The backlog.** The writes that were over a second old counted as late. The newer ones filled a new link's window, so the oldest waited for the first grant, which took 0.6 s from the furthest region.
- **Handshakes.** A stalled tree makes each deputy probe every member, and the answer opened a second lane. That took a quarter of a second from the primary just as it gathered its witnesses. The new member then paid 0.6 s for its own links, while every commit waited for it.
- **The claim.** It takes about 130 ms to hear half of the group, and the other secondary's opinion 60 ms. Both now overlap the end of the patience. The successor still waits all of its own.
  A primary that is silent for 450 ms now causes an intent, which is withdrawn, and a swap for the same members 10 s later. With hiccups of up to 0.8 s on every machine, twelve seeds had the same swaps with and without the shorter opinion.

## What did not help

| Tried | Result |
|---|---|
| Followers leave a new member alone for 2 s, unless they lack a parent | The gap was the same within 60 ms in three comparisons, and the lag only came later. Opening those links beforehand removes their cost. |
| Any server's link may send 128 late writes at first | The gap fell as much, but a backlog on 60 links then held up the new writes. |
| It may send as many late writes as new ones | The same, on fewer links. Only a backlog that is shorter than that now gets the allowance. |

**What is left of those.** Of 1.7 s, 0.35 s is the latency of the oldest write from the furthest region, 0.7 s the patience, 0.15 s the swap, and 0.4 s the news of it and the write's trips.

On 24 busy machines, one run with these changes and those of the same day had a gap of 1.9 s after the primary's loss of power, and 1.6 s after a secondary's pause.

## Hundreds of shards

On nine shared processors, 63 nodes had needed 0.3 s with 86 shards and 1.9 to 7.8 s with 349. The aim was 1.5 times the gap of 86 shards with 349, and 3 times with 1,024.

A profile of the simulator's 63 nodes found no large item left for each shard and copy. A witness merged intents to find the withdrawn nodes, a new primary handled the late half of the answers to its claim,
and the store's client encoded the same witnesses for each shard. Those are gone. A crowded node also woke the last quarter of 1,024 resting shards 16 at a time, which took up to 5 s on starved processors.
None of the four was measured by itself, but for the last: nine starved nodes had three members again after 1.3, 1.7 and 1.8 s, against 1.3, 2.1 and 2.2.

These runs had a quiet machine of 32 cores. Each build ran once for each number of shards, in turn, and each run has four failovers. Cells give the write gaps in milliseconds.

```sh
cascade bench --nodes 63 --shards 349 --regions 2 --wan deploy/regions.json --writes 4200 --reads 20000 --keys 20000 --fault kill-primary --faults 4 --fault-hold 1s
```

| Shards | `d6edce03` | Median | With this entry's changes | Median | Times that of 86 |
|---|---|---|---|---|---|
| 86 | 211, 225, 389, 204 | 218 | 202, 213, 387, 212 | 213 | |
| 349 | 311, 293, 399, 311 | 311 | 261, 263, 264, 301 | 264 | 1.2 |
| 1,024 | 648, 455, 654, 618 | 633 | 503, 528, 637, 563 | 546 | 2.6 |

So both aims hold, and the build before just met them too. Most of the earlier ratios came from the shared processors. The gains of 15% are within the spread of single failovers.

**One message for a cohort's inquiry and deposition was not built.** A frame already has each only once, and an answer costs its proposer about 1.5 µs for each shard. The work is still shards times copies, so starved machines still need seconds for 1,024 shards.
The control store takes about 0.1 ms for each shard on a busy machine (`BenchmarkSwapOfACohort`).

**`cascade control` now makes 256 shards by default.** That is the largest cohort which needs none of the rules for large ones. A member that starts without `--shards` keeps the stored number, or an upgrade would stop it.
`cascade dev` stays at 16, since nobody grows such a cluster.
