# Full size, on earlier builds

These runs of 3,000 nodes came before shared failovers, the line and gateways, and had no crowd. [Full size](full-size.md) has the later one. Times are in ms, and lag is excess lag. Every row at full size is a single run.

## The machines

| Role | Virtual machines | Cores | Each runs |
|---|---|---|---|
| Servers | 120 of 5 cores, and 6 of 3 | 618 | 24 or 25 nodes, or 11, with `--memory 640MiB` |
| Generators | 72 of 5 cores | 360 | 3 or 4 groups' followers in its region, with `GOMAXPROCS=4`, `GOGC=1500` and huge pages |
| Control store | 5 of 3 cores, in five regions | 15 | One member |
| `cascade verify record --sample` | 3 of 2 cores | 6 | 4 or 8 shards a recording |

- They are AMD EPYC, with 4 GiB a core, touched once beforehand. Their speeds differ by up to a factor of two.
- TLS and fsync were on. The network really delayed packets by `deploy/regions.json`, without its jitter, and dropped 0.1% between regions.
- Traffic goes through tunnels that use the machines' own cores, with an MTU of 60,000. A round trip within a region takes 1 to 2 ms.
- **The data is small:** the Murmur mix on 940,000 users, which is 20,000 a group and about 80 MB a node at the start. It fits in memory.
  [Each region has its own users](../internal/lab/bench/README.md#many-machines).

## Steady load at full size

| Load | Commit | Time | Served | Read p50, p99 | Lag p50, p99, p99.9 | Write p99 beyond its trips: all, near |
|---|---|---|---|---|---|---|
| Limit | | | 99.99% | p99 5 | p99 50 | 10 |
| Half | `c8e3446` | 30 s | 100% | 3.8, 12.0 | 1.8, 23, 336 | 161, 25 |
| Three quarters | `c8e3446` | 30 s | 99.94% | 4.1, 24 | 2.1, 49, 362 | 176, 59 |
| Whole | `c8e3446` | 90 s | 99.38% | 4.5, 643 | 2.8, 88, 481 | 233, 379 |
| **Half** | `c8e3446` | 10 min | 99.9999% | 3.8, 8.6 | 2.2, 11.6, 346 | 160, 18 |
| **Whole** | `b355209` | 10 min | 99.37% | 4.5, 393 | 3.0, 53.5, 412 | 289, 125 |

"Near" writers are in their primary's region. The first three rows were one run, which was stopped before it read the changed keys back.
In every run some follower served under half the mean for a while, though those builds also counted members that had just been replaced.

The last row had a new start. None of its 9.1 billion answers was wrong, and three recordings of `cascade verify`, with 608,459 operations, passed every
check. 0.12% of reads and 1,047 writes failed, most of them shed by the client. With no fault, members were replaced about 16 times and one shard was moved.
One generator was seconds behind for part of the run. The other 71 served 99.83%, with read p99 44.

| Busy cores | Half, 10 min | Whole, 10 min |
|---|---|---|
| Servers, of 618 | 343 | 403 |
| Of that, the nodes' processes | 158 | 213 |
| Generators, of 360 | 141 | 194 |
| Of that, the bench processes | 69 | 90 |
| Control store, of 15 | 0.8 | 1.0 |
| The median machine, measured from outside | 84% | 89% |
| Packets a second, millions | 4.0 | 3.7 |
| Reads a frame | 8 | 16 |
| Memory a node, at the end | 499 MB | 527 MB |

The cores are the machines' own counts. The figure from outside is one reading by their host, which includes its own work for them. It gives no
total for a role. At the whole peak it showed at least five servers at 100%. Reads a frame are estimated from the generators' calls to `write`.

## Faults at full size

These followed the ten minutes at **half** the peak, under the same load. They were not run at the whole peak. `cascade bench` found none of
8.3 billion answers wrong, and read every changed key back. Six recordings of `cascade verify`, with 1,730,278 operations, passed every check. No
snapshot was sent. Lag leaves out the followers that a fault hit. A write gap includes the writer's own round trips, of up to 0.3 s.

| Event | Target | Measured | |
|---|---|---|---|
| Cold start | All serving in 60 s | 33 s, and 18 s at `b355209`, with no load | met |
| A machine with a primary is killed or paused for 5 s, every 10 s, ten times | Write gap p99 2 s | 1.0 to 1.9 s nine times, and 2.3 s | missed |
| | 99.999% of pairs within 2 s | 99.92%, counting any refusal as late. The worst sample took 2.6 s beyond its trip. | missed |
| | Affected lag p99 1 s | p99.9 of all shards was 0.49 s, and each fault hit about half of the groups | met |
| The six small servers lose power for 5 s: 5% of the servers, and 2% of the nodes | Nothing lost, no gap over 10 s, no storm | Longest gap 2.6 s | met |
| us-west is cut off for 30 s, with the control leader | Write gap 4 s | 4.5 s | missed |
| | Reads elsewhere go on | 99.90% served in the worst 10 s | met |
| | Fresh within 30 s | Late samples fell from 7,139 to 219, and to 5 between 16 and 26 s after healing | met |
| A secondary's disk is capped at 20 operations/s | Replaced in 3 s, and no other change | Out in 1.4 s, three members in 1.7 s, and no other change | met |
| The control store is down for 2 minutes | Healthy shards notice nothing | No failed write and no change of role or parent. But served share fell to 99.989%, and nodes took 10% more CPU. | missed |
| 5% more reads on one key a region, and 5% more writes on their shard, for 30 s | Held for other shards | Their figures did not change: 100% served, read p99 8.5, lag p99 15. The hot keys were all served, and 45 of their writes were shed. | not held, as without it |

While their region was cut off, its own clients' reads failed once proofs ran out, and those generators needed 25 s after healing to catch up.
Later builds dial an absent store a quarter as often. On one machine, an outage then adds 0 to 1 ms of CPU a second to an idle node's 5 or 6
([three runs](packets.md#the-control-stores-absence)). That has not run on separate machines.

## One core a machine

A single run of `c1bf71b` had 1,000 machines of one core, on the same network: 708 servers of four or five nodes, 282 generators, five control members and five
recorders. Each generator had one group's followers in its region, and a group had 10,000 users. The run was ended 170 s after the nodes were started.

| Time | What happened |
|---|---|
| 0 to 51 s | The nodes registered, and the shards were placed. |
| 51 to 90 s | 1,835 of the 3,000 nodes got the layout and started. **No more did after that,** so the cold start missed its 60 s. |
| Nearly throughout | The control machines were full. The store itself got about a quarter to a third of each core, and the tunnel, the kernel and the host the rest. |
| 110 to 160 s | 159 generators offered 56% of the peak to the nodes that ran: 8.5 million reads/s and 113,000 writes/s. 91.5% of reads were served, with p99 4.0 s, and 3.6% of writes failed. |

None of 435 million answers was wrong, and those generators read their changed keys back. No recording of `cascade verify` was completed. From outside, the median
machine was 59% busy, and the busiest were generators at 101%. The other generators never began, so **neither a steady load nor a fault was measured** at this size.
[The journal](cold-start.md#on-control-members-of-one-core) has the cause, and a fix that was tried only on one machine. Give the control members of 3,000 nodes three cores each, as in the runs above.

## Later builds on smaller fleets

At the peak for their size, with the same network. No answer was wrong, and **no run was held**.

| | Limit | Four groups on 84 cores, three runs | One group on 30 machines of one core, two runs |
|---|---|---|---|
| Build; time | | `b532aed`; 40 s | `21bdb4e`, 60 s; `509ef05` with [a trial change](packets.md#a-failovers-thousand-handshakes), 30 s |
| Served, % | 99.99 | 99.95, 99.999, 99.999 | 99.63, 100 |
| Read p99 | 5 | 195, 25, 25 | 582, 44 |
| Write p99 beyond its trips | 10 | 86, 102, 120 | 516, 109 |
| Lag p99 | 50 | 46, 215, 104 | 170, 50 |
| Least busy follower | 0.5 | 0.36, 0, 0.20 | 0.20, 0.30 |
| Busy cores a group: servers; generators | | 7.0; 3.3 to 3.4 | 7.3, 7.8; 3.7, 3.9 |

On one core, the primary's machine and several generators were full. These faults were also run. Gaps are those of writers outside the fault.

| Event | Fleet and load | Target | Measured | |
|---|---|---|---|---|
| A region with a primary and the control leader is cut off for 10 s, twice | Four groups; half, a quarter | Write gap 4 s | 3.8 s, 3.7 s | met |
| A server is paused for 5 s, nine times | Four groups; half | Write gap p99 2 s | 1.3 to 1.7 s five times, then 2.2, 2.4, 2.4 and 3.9 s | missed |
| A member's machine is paused for 5 s | One group; whole | The same | 7.9 s in the first run; 4.6, 5.8 and 3.0 s in the second | missed |

Each fleet's recordings of `cascade verify` passed. In the second one-core run the paused members lost their roles after 1.1 to 1.6 s, but the primary's
core was full while it recruited and caught up. Both one-core builds were made just before those commits were rebased.

## Costs by size of fleet

At the whole peak, for each slice of load. The builds and the sizes of machine differ, so small differences mean nothing.

| Groups | Commit | Nodes' processes | Whole servers | Whole generators | All | Cold start |
|---|---|---|---|---|---|---|
| 1 | `46ea0fb`, with frames 3 ms apart | 4.5 cores | 9.3 | 5.2 | 14.5 | 10 s |
| 10 | `fc43eaa` | 4.3 | 8.5 | 3.3 | 11.8 | 12 s |
| 47 | `b355209` | 4.5 | 8.5 | 4.1 | 12.5 | 18 s |

Idle, soon after a cold start. The 3,000 nodes were on 36 machines here.

| Nodes | CPU a node | Memory a node | Sockets a node: median, most | CPU and memory of a control member |
|---|---|---|---|---|
| 63 | 0.8% of a core | 53 MB | 11, 129 | 1%, 63 MB |
| 630 | 0.7% | 48 MB | 26, 156 | 3%, 170 MB |
| 3,000 | 0.6% | 50 MB | 84, 1,264 | 10%, 650 MB |

The first two counts of sockets are from after a load. They are bounded by a node's group: under load at full size the median was 43. Those builds opened about
20 to each peer in another region, which in later builds only a [busy lane](../internal/net/link/doc.go) does.

## The bottleneck

Two things limit these machines, and both lie in their virtual network.

**Packets cost CPU.** At full size the nodes and generators used 303 cores at the whole peak, and the tunnels and kernels another 294, before the host's share.
Two thirds of the packets are now reads and their answers. Sending those less often would add to a latency that is already over its limit.

**Paths stall.** On four groups, plain ICMP pings ran beside the load, on 48 pairs of machines. The machines' timers and disks were at most 51 ms late.

| Load | Pairs with a ping over 100 ms late, in 20 to 40 s | Longest delay |
|---|---|---|
| 1% of the peak | 0 | 17 ms |
| A quarter | 3 | 0.5 s |
| Half | 5 | 0.5 s |
| Whole, four runs | 14, 11, 9, 8 | 1.0 to 1.1 s |

A stall holds every connection between two machines, so copies do not hide it. One of over half a second looks like a silent member, which is then replaced.
That is the likely cause of the replacements with no fault at full size.

Projected, and not measured: at full size `b532aed` would free about 40 of the servers' 403 busy cores. That would not make it hold the peak.

Not measured: machines with an ordinary network, a steady load on 1,000 machines, any load above the peak at full size, and data larger than memory at this size.
[The journal](packets.md) has what was tried.
