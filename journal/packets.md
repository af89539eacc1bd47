# On separate machines, packets are the cost

## Problem

The first run on separate machines had one group on 18 VMs of 2 cores, and six generators (190b43e). Busy cores, of whole machines:

| Share of the slice's load | 2% | 10% | 25% | 50% | 100% |
|---|---|---|---|---|---|
| Servers | 3.1 | 8.1 | 11.4 | 11.9 | 13.5 |
| Generators | 1.1 | 4.0 | 7.3 | 7.7 | 8.7 |
| Thousand packets a second | 26 | 100 | 171 | 163 | 180 |

A quarter of the load cost 84% as much as all of it, and the cost followed the packets: about 110 µs each. At full load the nodes' own processes took 5.0
cores and the generators' 4.4. The rest was the virtual network and the kernels. Forty-eight such slices need 1,060 cores. I had expected the nodes to need
15 cores, as they did on one machine, and the work for each key to be the problem.

## The gap between frames

The Go client sent a frame of reads every 0.9 ms. One run of 10 s each, at the slice's full load:

| Gap | Busy cores | Read p50 | Read p99 |
|---|---|---|---|
| 0.9 ms (20 s, with twice the data and a far secondary) | 22.2 | 1.6 ms | 11.6 ms |
| Two round trips, or about 1.8 ms; generators on one thread | 16.6 | 2.1 ms | 5.3 ms |
| 3 ms | 14.5 | 2.7 ms | 5.0 ms |

A fixed 3 ms would triple read latency on loopback, where a frame is cheap. So the gap is four of the connection's quicker round trips, from 0.9 to 3 ms
(30a3f2a). On loopback, two runs each way gave read p99 of 1.41 and 1.38 ms before, and 1.55 and 1.36 after.

## Batching must not end when CPU is short

With ten groups, the whole peak tipped over: 99.2% served, and read p99 729 ms. Generators went from 20,000 socket writes a second to 100,000. Two
things did that. The pacer took one bad sample, which any stall makes, as proof that holding hurts. And each hedge left in a frame of its own, so
the 10% that the budget allows outnumbered all other frames. Now a long hold survives four bad samples, and hedges fall due together every 3 ms (0d6907e).
Socket writes then stayed near 22,000. The two changes were not measured apart, and the machines' sizes changed too.

## Hedging at 15 ms

At 3,000 nodes (c8e3446), 19 of 72 generators had a read p99 above 50 ms in one interval at the whole peak, though their machines had idle cores. Some had 2,000
connections open. Even at half the load a read in a thousand took over 15 ms. Each such read that another follower answered first moved its client there for a
second or more, so followers lost and gained whole clients all the time. A hedge now waits for 48 usual trips, if that is longer (b355209).

| Whole peak, one run each | Generators with p99 above 50 ms, in one interval | Served | Read p99 | Lag p99 |
|---|---|---|---|---|
| 15 ms, for 90 s | 19 | 99.38% | 643 ms | 88 ms |
| 48 trips, for 10 min | 2 | 99.37% | 393 ms | 54 ms |

So the typical generator gained, and the totals hardly did: they are set by the few worst machines, and one generator accounts for three quarters of the
second run's shortfall. About 25 other commits lie between the runs. Only 48 was tried.

## Packets by kind

Four groups at their peak, on 84 cores. The counts are TCP's own for each connection between two machines, in thousands a second a group: data, and then
bare acknowledgements. Proofs share the feed's frames.

| Kind | Before (7b1a0fe) | After (b532aed) | What changed |
|---|---|---|---|
| Clients in the region, nearly all reads | 40.1, 1.7 | 41.4, 2.0 | |
| Clients in other regions, nearly all writes | 4.6, 1.4 | 5.2, 1.6 | [Copies that ride](long-links.md#copies-that-cost-no-packets) |
| The feed and the sync set, in a region | 9.9, 8.4 | 5.2, 2.6 | Fewer notices; `TCP_QUICKACK` off |
| The same between regions, with copies | 4.8, 4.6 | 1.9, 1.9 | Fewer notices; copies that ride |
| Pings and other quiet lanes | 0.8, 0.8 | 0.8, 0.8 | |
| The control store | 0.1, 0.1 | 0.1, 0.1 | |

I had put the traffic between nodes at over half, and suspected the pings. It was 38%, and nearly half of that was acknowledgements: a lane carries
nothing back, so Linux acknowledged every frame. With the delay turned on it acknowledges every second one.

**Fewer notices.** Each commit that a secondary hears of sends a frame down all 60 edges. The wait could go at the secondaries or at the primary. A secondary
does not know its round trip to its children, and the far one pings nobody near. The primary knows its trip to the near secondary, and its wait also
removes the notices' own frames. So it tells of commits every 16 such trips, with a batch, up to 8 ms apart. Under 6 ms it does not wait at all (3253f16).
Servers' busy cores fell from 7.9 to 7.0 a group, and median lag rose from 1.5 to 6 ms. Lag's limit is on p99, which stalls set.
It applies only where a secondary is far. With six regions the distance makes lag p99 about 110 ms, but in one region the wait would have multiplied it.

**A gap of 2 ms between read frames** was tried once more with the cores that this freed. It took 81,000 packets and 7.7 cores, where 3 ms took 64,000
and 7.0. Read p99 was 17 ms against 25 at the peak, and 5.3 against 5.0 to 5.4 at a quarter of it. Neither meets 5 ms, so the gap stays.

### The runs

252 nodes ran on 18 servers of 3 cores, with 6 generators of 5 cores that also ran the control store. That is 84 cores for 8.4% of the peak, on the same
network and with the same data a group. A quarter of the frames between nodes of a region stayed inside a machine, which few do at full size.

Each build had three runs on a new cluster: 40 s at a quarter of that load, and then 40 s at all of it. About 30 other commits lie between the builds.
No answer was wrong, and **no run was held**. In each build's first run, one generator had a slow network: its ping took 14 ms at the median. It was then replaced.

| | Limit | Quarter, `7b1a0fe` | Quarter, `b532aed` | Whole, `7b1a0fe` | Whole, `b532aed` |
|---|---|---|---|---|---|
| Served, % | 99.99 | 100, 100, 100 | 100, 100, 100 | 99.87, 99.998, 99.999 | 99.95, 99.999, 99.999 |
| Read p99 | 5 | 6.1, 6.0, 12 | 5.4, 5.02, 5.3 | 179, 34, 37 | 195, 25, 25 |
| Write p99 beyond its trips | 10 | 133, 135, 133 | 7.7, 9.3, 7.7 | 322, 223, 831 | 86, 102, 120 |
| Lag p50 | | 0.5, 0.4, 0.7 | 5.8, 5.9, 6.0 | 1.6, 1.2, 1.6 | 5.6, 6.0, 6.3 |
| Lag p99 | 50 | 7.6, 7.1, 30 | 12, 13, 64 | 377, 185, 461 | 46, 215, 104 |
| Least busy follower | 0.5 | 0.64, 0.60, 0.48 | 0.61, 0, 0.13 | 0, 0.13, 0 | 0.36, 0, 0.20 |
| Members replaced | | 0, 0, 0 | 0, 1, 1 | 2, 1, 1 | 0, 1, 1 |
| Thousand packets a second between machines, a group | | | | 80, 77, 78 | 67, 64, 64 |
| Busy cores of servers, a group | | | | 8.1, 7.9, 7.9 | 7.0, 7.0, 7.0 |
| Busy cores of generators, a group | | | | 3.3, 3.5, 3.3 | 3.3, 3.4, 3.4 |

## A wrong guess: the stalls were a lack of CPU

With servers 35 to 70% busy, reads and writes still stalled for hundreds of milliseconds, and members were evicted as silent. A probe on each machine timed
its own wake-ups, its fsyncs, and ICMP pings to two others. Only the pings stalled, for 0.2 to 1.1 s, a pair of machines at a time, and more often under more
load. So the evictions are the failure detector at work on a path that really is silent.

Waiting out such a stall would take 1.2 s of patience, and every real failure would pay for it, when the gap after a machine's death is already over its
2 s. Asking the other secondary first would spare real failures, but needs a new message, and the logs showed several peers losing a machine at once. Neither was built.

## A region's loss: 4.5 s

Four groups repeated it: 2.3 s until the store had a leader and took the takeover, and then 1.9 s to find a joiner. The survivor first waited 0.6 s for the
nearest other region, which was the lost one, and then dialled four lanes one after another. It now searches while it waits for the store (3253f16).
The same cut then gave 1.9 s and 1.4 s, and a gap of 3.7 s against 4.5, in one run each.

When a far secondary was paused, the same dials made gaps of 2.2 to 2.4 s. The Live lanes now open together with the first ping (02d13d5). On one machine, with
emulated delay and no TLS, the member was out after 0.81 to 0.85 s, against 0.87 to 0.96 s, in three runs each. A real dial takes three times the trips.

## The control store's absence

With the store down, an idle node took 9.1 ms of CPU a second, against 6.1 ms. Half of that was watches that tried every member each second. They now sleep
until a member connects (b532aed). Under load on four groups the rise was still 13%, from dials: five every 0.75 s. I had left them, since nodes have 2 s to
vouch for a store that restarts.

| Option | Outcome |
|---|---|
| **A node that makes no calls dials one member every 0.6 s, in turn** | Chosen (bd7b2de). Any three of five are tried within the 2 s. A shard in trouble makes calls, and a call brings back the old pace. |
| Back off to many seconds | Not built. A follower that has seen more than a rolled-back store would object too late. |
| Only members dial, and the tree tells the followers | Not built. It would save the last quarter of the dials, for a new message that S10 would rest on. |

On one busy machine, with five members. The CPU is that of 63 idle nodes, in ms a second each. Both builds ran at once, three times.

| | Before | After |
|---|---|---|
| Store up, down, up again | 5.4, 7.0, 5.1; 5.1, 8.0, 6.2; 5.8, 6.9, 5.4 | 5.4, 5.6, 5.2; 5.2, 6.6, 6.2; 5.8, 5.6, 5.3 |
| From the store's start to a write, if the primary died in the outage (12 nodes, six times) | 2.3 to 3.1 s | 2.5 to 2.8 s |
| The same, if it dies as the store starts | 2.4 to 2.7 s | 2.4 to 3.0 s |

A store that has lost only its majority still takes connections, so watches go on calling it. That case was not changed or measured.

## The layout

Of the 3.2 MB that a node kept for a fleet of 3,000, half was a router that most nodes never use, and a fifth the encoded layout. Both are now made on demand
(e354464). A third of the rest was 4,096 copies of 47 sync sets (ef85b00). The last 0.6 MB stays. Without it a node could not describe the cluster to a client,
or restart and forward while the store is down.

The time mattered more than the memory, and the benchmark had left out the worst of it. Each move of a shard anywhere made every node list its parents again, and
restarted every primary's search for a joiner. A group is now left alone unless the change concerns it. In three runs each on a busy machine, taking a move fell
from 0.5 to 0.15 ms, and with a router from 2 ms to the same 0.15 (21bdb4e). A change of any node or group still reaches every core, and is saved by every node.

## The follower that served nothing

I had blamed clients that did not come back to a slow follower. But on four groups every figure of 0 came with a replaced member, and the
bench took such a node for a follower that had been there all along. Pausing a secondary of nine nodes gave 0.00 twice, and 0.99 twice once such a node is left out (5b5e308).

The bench's clients do come back, since each prefers a follower. An ordinary client did not: it stayed wherever a hedge had moved it, so a follower that had
restarted got no readers again. It now returns to the one that it drew. A follower on a machine with no CPU to spare still loses its readers again and again, as it should.

## A failover's thousand handshakes

One group ran on 30 machines of one core, at its peak. When the primary's machine was paused, the takeover took 1.1 s, and the write gap 7.9 s. The two members
that were left had each gained 1,300 sockets. After 1.45 s without a proof every follower asks the members for an offer. An offer takes the Live lane, and between
regions that lane had 18 connections. So a failover that was a little slow became very slow. That may also be the unexplained 3.9 s on four groups.

| Option | Outcome |
|---|---|
| **A far Live lane starts with two connections, and adds the rest once it is busy** | Chosen (509ef05). The receiver needed no change. |
| Offers take the Control lane | Not built. An offer must be as late as the feed would be, or followers move to a parent whose feed is stuck. |
| Deep followers ask later | Not built. They already move only after 3.6 s, of the 5 s that their proof lasts. |

In a second run, on other machines, those members gained about 550 sockets, and the gap was 4.6 s. A second paused primary gave 5.8 s, and a far secondary 3.0 s,
though it was replaced in 1.4 s. `cascade verify`, on four of the shards, saw 7.0 s in the first run and 2.6 s in the second. The primary's core was
full before each fault, so the backlog drained slowly. On one machine with CPU to spare, a paused primary's gap was 0.85 to 0.86 s with either build, in two runs of six.

That second build also let a node on one core have processors for its disk waits, which I expected to help. On one machine it left read p99 at 1.5 ms, and raised
write p99.9 from 6 to 8 ms to 20 to 41 ms, in three runs each. It was dropped.

## Runs of one and ten groups

At the whole peak for their size. Times are in ms. The builds of `46ea0fb`, `867ad90` and `0e6a26e` were made just before those commits were rebased.

| Groups | Commit | Servers; generators | Time | Served | Read p99 | Lag p99 | Note |
|---|---|---|---|---|---|---|---|
| 1 | `190b43e` | 18 × 2; 6 × 3 cores | 20 s | 100% | 11.6 | 71 | Both secondaries were far |
| 1 | `46ea0fb` | The same | 10 s each | 100%, 100% | 5.0, 5.3 | 5.2, 13 | Two gaps between frames |
| 10 | `30a3f2a` | 42 × 3; 12 × 6 | 20 s | 99.24% | 729 | 1,139 | 78% served at 1.5 times the peak |
| 10 | `e8c1730` | 36 × 4; 12 × 5 | 80 s | 96.5 to 99.97% | 401 to 1,401 | 72 to 75 | 84% at 1.25 times |
| 10 | `867ad90` | The same | 55 s | 96.5% | 5,014 | 43 | Faults followed. Generators fell behind for good and lost track of moved shards, so the bench failed. `verify` passed. |
| 10 | `0e6a26e` | The same | 110 s | 99.83 to 99.98% | 252 to 268 | 30 to 53 | Then a power loss, with a gap of 2.2 s, and a cut region, with 4.4 s |
| 10 | `fc43eaa` | The same | 90 s | 99.68 to 99.78% | 17 to 557 | 13 to 32 | |

## A follower's packets under a crowd

Nine nodes ran the Murmur mix in a network namespace, with 5,250 reads a second for each follower and a fifth of them from thin clients. These are TCP's counts for one leaf, in packets a second, in and out together.

| Kind | With data | Bare acknowledgements |
|---|---|---|
| Thin clients, with their polls for the layout, which share the reads' frames | 2,260 | 200 |
| One busy client, at a gap of 0.9 ms. At 3 ms it would have 670. | 2,040 | 9 |
| The feed and its proofs | 324 | 160 |
| The standby's positions | 37 | 20 |
| Pings and their answers | 16 | 16 |
| The control store | 4 | 2 |

| Change | Outcome |
|---|---|
| **Where the gap is 3 ms, frames of up to 64 reads are held** | A connection with eight reads in a frame was never held, as a gateway's or a large program's may not be. In a simulation of 20,000 reads a second, its frames fell from 1,826 a second to 309. Each such read waits 1.5 ms more on average. |
| **There, a sample that ends in a stall waits a gap for its backlog** | With stalls of 40 ms, 4,200 reads a second were held 74% of the time, and now 99%. Their frames fell from 498 a second to 243, in the same simulation. |
| **A thin client asks for a delayed acknowledgement before a read** | Linux stops delaying them once one has waited in vain. With 200 clients of 31 reads a second, their bare acknowledgements fell from 3,380 a second to 2,240, in one run each. That is 3% of all packets. |
| At most one or two frames in flight | Not built. By estimate it would merge 3% of a thin client's reads, and callers that wait for each answer would lose up to half a trip. |
| Fewer positions or pings | Not built. They are 2% of the packets, and faults are found by them. |

## Not tried

| Idea | Why it might pay, and why not yet |
|---|---|
| One connection for all the nodes of a machine | Each of 24 nodes on a machine sends its own frames. Groups would have to share machines, and so failures. |
| Clients on the servers' machines | It would avoid the network for reads, and so measure less. |
