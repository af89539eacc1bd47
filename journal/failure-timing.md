# What the first drills at full size showed

All on a 32-vCPU AMD EPYC virtual machine. [Later drills](figures-of-earlier-builds.md#drills) and [those of a later build](figures-of-features.md#single-faults) have newer figures.

## Changed

**A recruit stalled commits.** Twelve handovers in a row gave gaps that grew: 42, 69, 161, 192 ms and on to 3 s. Much of that was a
starved generator (below). But the growth led to a step whose cost does grow: a new member indexed two minutes of request ids,
for all 86 shards at once, while commits waited for it. It now starts no further shard after 32,768 ids in a tick, and a takeover
does the rest. Thirty handovers then took 20 to 44 ms. The change was not measured alone, so its share of the gain is unknown.

**A failover passed for overload.** On 18 nodes in six regions, four region losses failed 6,110 writes, nearly all `OVERLOADED`; the samples read "most
followers are behind". No proofs flow during a failover, so every follower looks late, and the primary throttled the writes
that had waited. Having followers wait half a second before they report was considered and not built: a new primary took up to 0.9 s
to recruit. The primary now ignores their reports for 2 s after a takeover, a first commit, or the eviction of a silent
member. `TestAFailoverDoesNotPassForFollowersThatLag` fails without that. The four gaps were 2.0 to 2.8 s.

## Explained

A killed follower received 2.2 times a healthy one's bytes when it was down for 1 s, and 1.06 times when down for 10 s. The log
buffers up to a second in memory, so the excess is fixed, and no flood.

## A wrong guess: two slices fit one machine

One slice takes about 14 cores, so two drills ran at once to save time. Pinned to halves or not, the generator fell behind
and often never caught up. These runs, at `2a4eb67` with a million keys, were pinned to 16 vCPUs each:

| Fault | Regions | N | Worst send delay | Write gaps | Also |
|---|---|---|---|---|---|
| `kill-primary` | 1 | 10 | 16.4 s | 1.5 to 16.5 s | 78 moves away from healthy parents |
| `terminate-primary` | 1 | 12 | 3.2 s | 42 ms to 3.2 s | None failed |
| `slow-secondary` | 1 | 4 | 71 ms | 208 to 328 ms | Out in 1.12 s, three in 1.26 s; 4 such moves |
| `slow-primary-disk` | 1 | 4 | 25 ms | 212 to 305 ms | Out in 1.17 s, three in 1.25 s |
| `pause-primary` | 6 | 6 | 23 ms | 0.90 to 1.06 s | 2 reads refused |
| `lose-region` | 6 | 3 | 3.9 s | 2.2, 2.8, 6.4 s | 21,373 reads refused, none failed |
| `stall-interior` | 1 | 2 | 11.6 s | 0.9, 8.2 s | 59 and 39 beneath; lag 550 ms; 13 such moves |
| `stall-head` | 6 | 2 | 469 ms | 136, 339 ms | Lag 548 ms; 4 such moves |
| `cut-region`, 30 s | 6 | 1 | 117 ms | 213 ms | Fresh 3.4 s after healing |

Unpinned, the generator fell behind by up to 126 s. That delay is part of every write gap and latency below, but not of lag,
bytes or the time to repair a sync set.

At commit `a89c151`: `cascade bench --slice --keys 100000 --fault NAME --faults N`, with `--wan deploy/regions.json` for six
regions, `--fanout 3` for one, and `--fault-hold 1s` for the first three rows.

| Fault | Regions | N | Worst send delay | Write gap, median and worst | Other figures, at worst |
|---|---|---|---|---|---|
| `pause-primary` | 6 | 30 | 3.0 s | 1.1 s, 3.9 s | Three members in 1.09 s. The last 16 faults had send delays under 0.2 s, and gaps of 0.88 to 1.12 s. |
| `cut-primary` | 6 | 30 | 126 s | 115 s, 127 s | Three members in 1.14 s. One follower with a healthy parent moved. |
| `lose-region` | 6 | 30 | 99 s | 59 s, 100 s | Three members in 3.67 s. In all, 50,255 writes failed, no read failed, 430,470 were refused once or more, and 602 snapshots were installed. |
| `stall-head` | 6 | 5 | 35 s | 18 s, 31 s | Excess lag 1,106 ms (481 ms in the median fault). 5 reads refused. Only its 8 children moved. Bytes 1.00 times. No snapshot. |
| `stall-interior` | 1 | 5 | 17 s | 7 s, 16 s | 25 to 32 beneath. Lag 502 ms. No refusal or snapshot. Bytes 1.00 times. Two with a healthy parent moved. |
| `slow-parent` | 1 | 5 | 29 s | 24 s, 29 s | 26 to 59 beneath. Lag 431 ms. No refusal or snapshot. Bytes 1.00 times. Only its children moved. |
| `kill-follower` | 1 | 5 | 1.7 s | 1.2 s, 1.6 s | No read failed. Read p99.9 1,742 ms. |
| `cut-region` | 6 | 2 | 2.6 s | 0.4 s, 1.7 s | Fresh 3.98 s after healing. 1.17 times the stream crossed the long link. 28 writes failed. Eight with a healthy parent moved. |

Before, during and after the two region cuts, other regions' lag p99 was 123, 120 and 271 ms, and 116, 118 and 202 ms. Write p99 was
1,633, 2,630 and 508 ms, and 296, 380 and 1,516 ms.

One run at `a97b4b7` had the machine to itself: five each of `stall-interior`, `slow-parent` and `kill-follower`, and three of
`cut-follower`. A time limit ended it before its report, and only its write gaps, 11 to 29 ms, were kept. An interrupted drill now reports
what it has.

## Runs that later ones replaced

On the slice. Times are in ms: the median and the worst, or one for each fault. No run had a wrong answer.

| Fault | Regions | N | Commit | Figures |
|---|---|---|---|---|
| `kill-primary` | 1 | 30; 45; 30 | `a97b4b7`; `a4b4f9b`; `844e2b6` | Gap 55, 261; 36, 55; 47, 67. Fresh again within 12 s; 4.4 s; 5.2 s. |
| `pause-primary` | 1 | 30 | `a97b4b7` | Gap 815, 905 |
| `slow-secondary`, `slow-primary-disk` | 1 | 30 each | `a97b4b7` | Out in 1,085, 1,128 and 1,084, 1,111. The client shed 29 writes. |
| `lose-region` | 6 | 30; 6; 4 | `6c4cd76`; `64e8db5`; `a6e2385` | Gap 2,089, 3,267; 2,719 at worst; 2,110, 2,614, with 389 reads shed in one |
| `stall-head` | 1 | 4; 4 | `6c4cd76`; `a4b4f9b` | Lag 369, 428, 449, 388; 378, 421, 474, 486 |
| `stall-head` | 1 | 3 | `eb3e801` | Lag 956, 499, 406, and 886 reads refused. The first came just after the bulk load; see [suspicion](suspicion.md). |
| `slow-parent` | 1 | 6 | `6c4cd76` | Lag 446, 375, 431, 394, 431, 342 |
| `stall-head` | 6 | 4; 4 | `6c4cd76`; `a6e2385` | Lag 439, 400, 430, 455; 1,192, 375, 372, 458, with 4 reads refused; see [catch-up](catch-up.md) |
| `kill-follower`; `pause-follower` | 1 | 5; 2 | `6c4cd76` | Read p99.9 4, 6, 3, 17, 4; 2, 3 |
| `cut-region` | 6 | 2; 1; 2 | `6c4cd76`; `a4b4f9b`; `eb3e801` | Fresh in 2,993, 2,603; 2,568; 8,073, 6,718. Write p99 on healing 204, 108; 94; 76, 81. |

## A restarted primary that took 12 s

Most took about a second. Nodes now log how long each part of a start takes, and in 30 kills the two slow starts spent 3.0 and 4.7 s
opening the state. I had suspected the replay, and the disk that 63 nodes share. But Pebble's `Open` starts a compaction that is
due, as it is when the kill interrupted one, and then waits for it. Ours rest three quarters of the time. Compactions are now held back
until `Open` returns.

## The kill that took 261 ms

It did not come again: the worst of 87 more kills was 67 ms. The client waits 250 ms before a slow write looks for a new primary,
and a swap is repeated after as long, so it was probably one of those. Its logs were not kept.

## Open

- Followers refused 943,073 reads in 30 region losses at `6c4cd76`, though every gap was under 5 s. The drill does not record the refusals' codes.
- Thirty region losses on the overloaded machine installed 602 snapshots, which is seven nodes' worth. Alone on the machine, thirty installed none.

[Suspicion](suspicion.md) and [catch-up](catch-up.md) have what else these drills showed.

## The writes that the client shed after a region's loss

Alone on the machine at `6c4cd76`, the client shed 44,829 writes in 30 region losses. The gate took any answer 100 ms later than the trip to the primary for a queue. But a write also goes to the far secondary, and after
a region's loss that can be 100 ms or more away. So the gate's limit was probably already in force when the next failover began. It now
allows for that trip, and ignores writes that were repeated. The two changes were made together. Six losses then failed no write.

## Counting the nodes that moved

The drill read moves from the nodes' events, of which a node keeps 32, and reports them 100 ms late. It now reads counters. In 16 stalls no follower
left a healthy parent. A first set of six in one region, beside other load, had worst lags of 532, 524 and 589 ms for a stalled head, and 418, 508 and 350 ms
for a slow parent.

Two region cuts on a busy machine healed slowly, and I suspected a recent change. But `7b1a0fe` then took 9.2 s too, with write p99 at 107 ms during
the cut and 182 ms on healing.
