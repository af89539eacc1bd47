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

**What is left.** Of 1.7 s, 0.35 s is the latency of the oldest write from the furthest region, 0.7 s the patience, 0.15 s the swap, and 0.4 s the news of it and the write's trips.
