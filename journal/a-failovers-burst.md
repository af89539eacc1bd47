# A failover's burst, and cold connections

**Problem.** On [separate machines](rig-runs.md), a paused secondary stopped writes for about 2 s, and lag p99 around it was 215 to 290 ms above calm. The targets are 2 s and 100 ms.
The gap's writes commit at once, and the followers' time to apply them had been blamed. Emulated delay has no TCP windows, so it could not show another cause.

## How it was measured

Each of six regions got a network namespace, and a small relay delayed the packets between their `tun` devices by the round trips of `deploy/regions.json`. It lost 0.1% of them. So TCP was the kernel's own, with BBR and an MTU of 60,000.
21 nodes with TLS, three control members and six generators shared six processors of a busy machine. Data was in memory. The load was 4,200 writes/s of the Murmur mix on 86 shards, and 6,000 reads/s.

Every node noted when each position became readable. **Lag here is that time, from the first node to each other one, less the one-way delay.** It covers all pairs in the 10 s around the fault, and leaves out a read's own wait. Its p99 in calm was 13 to 56 ms.
A fault was SIGSTOP. The gap is the generators' longest.

## What it showed

**A connection that has only stood by has a receive window of 72 KB,** and Linux widens it only a round trip at a time. A failover uses just such connections: the standby's, the recruit's and the other secondary's.
The burst's first 580 KB took four or five round trips to reach Asia, and the joiner needed five to catch up.

The first run hid half of that. Its preload of 4 MB had made the heads pull from their standbys, which opened those windows, and lag p99 was 48 ms. With a tenth of that preload it was 826. **So a test that begins with a bulk load flatters a failover.**

| Change | Its gain alone, in one run of each build with the far secondary paused |
|---|---|
| A far peer's or forwarder's socket gets room for 2 MiB when it is accepted. Ordinary traffic then widens its window. | Lag p99 fell from 826 to 156 ms. The joiner took 206 ms in place of 351, and the gap 1.32 s in place of 1.55. |
| The primary invites its joiner, and sends its claim, in the last 250 ms of its patience. | The swap left 30 ms after the verdict, and not 206. The gap was 1.15 s. `TestTimeline`, which has no windows, gains 50 to 100 ms. |
| The Live lane starts a new frame after 32 KiB, and not 1 MiB. So hops overlap, and a burst takes all of a long link's stripes. | With an MTU of 1,500, lag p99 fell from 373 to 157 ms. On 14 nodes beside 12 spinning processes, the burst's p90 fell from 264 to 118 ms, but the first of those runs was worse in calm too. |

These ran in turn, three times each. The new build has all three changes, and the old one is `f1b2a065`. No answer was wrong.

| Fault | Build | Lag p99, ms | Write gap, ms | Write p99, ms |
|---|---|---|---|---|
| The far secondary pauses | Old | 735, 433, 515 | 1,510, 1,502, 1,616 | 1,319, 1,303, 1,409 |
| | New | 102, 151, 91 | 1,186, 1,181, 1,147 | 1,008, 1,016, 922 |
| The primary pauses | Old | 299, 361, 322 | 1,264, 1,572, 1,448 | |
| | New | 38, 23, 108 | 1,530, 1,359, 1,653 | |

**The primary's gap gained nothing, and was longer in two runs.** Those two had swaps of 0.3 s, where the old build's took 0.14 to 0.21. In the first two rows both builds' swaps took 0.21 to 0.32 s.

Small frames cost no throughput. On a quiet machine of 32 vCPUs, 4,096 writers made 83,000, 79,000 and 85,000 writes a second with them, and 79,000, 79,000 and 90,000 without.
Twelve nodes under 60,000 writes/s took 7.9, 8.6 and 8.0 cores, against 9.5, 8.2 and 8.1.

## The price of an earlier swap

The patience is as long as it was. But a stall that ended while the joiner caught up used to cost no seat, and now it does. A stall that ended within the last 250 ms also left an intent, which a swap that changes nothing ended 10 s later. [That early claim was taken out again](bugs/early-claim-outlives-a-hiccup.md).
These are eight simulated hours of [`BenchmarkStalls`'s stalls](timeline-of-a-failover.md#the-price-of-less-patience) on twelve nodes in three regions, as evictions, takeovers and all swaps. Separate machines fit the last column.

| The primary recruits | Power 2 | Power 3 | Power 4 |
|---|---|---|---|
| After its patience | 198; 102; 337 | 41; 38; 97 | 4; 17; 22 |
| During it, which was chosen | 233; 96; 519 | 56; 45; 192 | 4; 12; 46 |

Only a group of ten or more whose sync set spans regions does so, as for a successor's early claim. Elsewhere a joiner takes a few milliseconds, or the claim needs no far follower.

## What is left of the gap

| Step, with the far secondary paused | ms |
|---|---|
| The next ping, the patience and the link's allowance | 580 to 610. On busy separate machines, slack made it 1,100. |
| The swap | 210 to 320 |
| The new epoch's first entry, without which the waiting writes may not commit (S10) | 70 |
| The farthest writer's own trips | About 230 |

**A swap of 86 shards is larger than a cold window too.** It took 305 ms where one shard's took 175 in the same run, and `ss` showed Raft's connections waiting for their windows. etcd dials those itself, and offers no way to set an option on them. That was left.

## What failed, or was not built

The branch `burst-trials` has the first two.

| Tried | Result |
|---|---|
| A read yields its processor while a step has been open for 2 ms, since Go puts a preempted step behind every reader | Five followers and four spinning processes shared two processors, under 41,000 reads/s. The burst's p90 was 27 and 21 ms with it, and from 18 to 128 in five runs without. It would also starve reads in a flood. |
| A long step warms the state for all its entries, and not only the first 512 | Nothing beyond that noise. Small frames leave few such steps. |
| `SO_RCVBUF`, in place of the low-water mark | Not tried. By default Linux cuts it to about 200 KiB, and it ends the buffer's own growth. |
| A large buffer on the listener, so that a window is wide from the start | Not built. Every stranger would get it too. |
| Padding, to open the reserves' congestion windows as well | Not built. With an MTU of 1,500, the joiner still needs five round trips, and the early invitation hides only three. |
| Making entries readable before they are applied | Not built. Profiles of separate machines put a follower's whole feed at about 5 µs an entry in a flood, so a burst costs it about 35 ms. The rest of its time is a wait for the processor. |

A lag probe is a read. So where a paused machine's readers overload the rest of its region, lag stays at least as high as their latency, and none of this helps.
