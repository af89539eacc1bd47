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

## Not tried

| Idea | Why it might pay, and why not yet |
|---|---|
| Release to the tree every 10 ms where trips are slow | The tree and the other traffic between nodes are now over half of the servers' packets. It would add up to 10 ms of lag. |
| One connection for all the nodes of a machine | Each of 24 nodes on a machine sends its own frames. Groups would have to share machines, and so failures. |
| Clients on the servers' machines | It would avoid the network for reads, and so measure less. |
