# Where the time goes at full size, with clients on all groups

**The question.** Earlier runs kept most clients on one group. Does Cascade hold Murmur's peak when each client uses all the groups of its class, and what limits it?

**The answer.** It did not hold the peak, and it lost nothing. A typical request and the cores are within about twice their limits. The tails are far from theirs, because one of the machines on a request's way is often stalled.
No answer was wrong among the 3.8 billion that were checked, and 603,014 recorded operations met every check of safety. The build is f1b2a065, and every figure is from a single run.

## The set-up

| Machines | Cores each | What ran there |
|---|---|---|
| 366 | 4 | The 3,000 nodes, 8 or 9 to a machine, with default settings. They formed 47 groups and held 4,096 shards. |
| 120 | 4 | Two generators each, with `--pooled 0.99` and `GOMAXPROCS=2` |
| 6 | 4 | A region's one gateway, for 3,333 Go clients and 1% of its load, beside a recorder |
| 5 | 8 | The control store |

The Murmur mix ran on 1.41 million users: 40 s at half the peak, and then 300 s at 15 million reads and 200,000 writes a second. TLS and fsync were on.
Tunnels on the machines' own cores made the round trips of `deploy/regions.json`, with 0.1% loss between regions, so packets cost more than on a real network. The machines were uneven, and hosts took over a quarter of the time of 66 servers.

The set-up had two faults. A gateway's default allowed 2,500 clients at its limit of 20,000 open files, so one for each region was too few. And 65 of the 240 generators fell over a second behind for lack of processors.
The second column below keeps only the 105 generators whose own delay was under 250 ms at p99. It flatters Cascade, since a slow cluster also delays its generators.

## Requests

These are milliseconds at the median and at p99, over 58 s at the peak with no fault. A failure counts as its timeout.

| | All generators | Those on time | The limit, and how it was counted |
|---|---|---|---|
| A plain ping in one region | 8.8; 130 | 6.1; 53 | |
| Excess lag | 9.9; 163 | 8.0; 118 | 6.1; 53: one ping, as lag is sampled by a read |
| A read | 26; 16,700 | 16; 258 | 7.6; 56: one ping, and half of the 3 ms between frames at the median |
| A write, less its round trips | 48; 614 | 36; 344 | 20 at the median: three pings for six crossings, and an fsync of 1.8 |
| Reads answered within a second | 85.2% | 99.2% | The gateways failed the last 0.8%. |

Two writes were shed, and no snapshot was sent. The primary kept a write for 14 ms beyond the trip to its far secondary in the median group, for 23 ms at the 90th percentile, and for 42 ms in the slowest.
The rest went on the way there and back. All of the six slowest groups had a member whose machine was at most 13% idle.

## Machines

The kernel's counters were read every 2 s over the same time.

| Of a server's four cores | Computing | System calls | Sending: tunnels and interrupts | Stolen by the host | On disk | Idle | Threads in line for a core |
|---|---|---|---|---|---|---|---|
| Median | 23% | 10% | 16% | 9% | 1% | 32% | 2.4 |
| Each column's 90th percentile | 28% | 13% | 19% | 37% | 2% | 19% | 5.3 |
| Median with a primary | 27% | 12% | 19% | 7% | 2% | 24% | 4.5 |
| Cores of all 1,455 | 320 | 149 | 219 | 205 | 17 | 486 | |
| The same at half the peak | 238 | 123 | 218 | 260 | 18 | 537 | |

Halving the load saves only 16% of the cores, so packets, wake-ups and timers cost more than requests do. The half load followed the storing of the data, and so had some compaction in it.
Each second, a server moved 13,000 packets and wrote 16 MB. A follower used 0.14 of a core, a secondary 0.27, and a primary 0.48. The threads of a primary waited 1.6 s for a core in each second.
A group took 14.4 cores with its tunnels, against a limit of 9.3 for the same batching.

## Phases

| Seconds until | Half | 90% | The last | Why the last were last |
|---|---|---|---|---|
| The eight primaries of a region that is cut off are replaced, from the first sign in a log | 1.8 | | 2.9 | Not traced. All 16 groups with a member there were whole at 4.3 s. |
| Nodes have started, after all power was lost | 3.1 | 5.4 | 14.3 | Slower machines: their hosts took 42% of their time. |
| Groups have a primary again | 18.9 | 20.1 | 20.4 | Waiting: the handshakes of 3,000 nodes swamped the control store, and three of its machines lost over 40% to their hosts. |
| Writes take under a second again | 19 | 23 | 27, for 99% | More work: the backlog of the outage. |

That recovery could take about 7 s, for the start of 90% of the nodes, one swap and one round. **Every group broke the promised 10 s.** Four machines that had no member stayed off for 45 s.

## A twelfth of it, under a flood

Four groups ran on 30 of these servers, with 12 machines for generators and 283 clients at each gateway. No answer was wrong among 473 million. With no fault nothing failed, and excess lag p99 was 171 ms where that of pings was 67.

- Five times the writes put followers 10 s behind. After the first 2 s, 29 to 67% of the writes were confirmed in time, and one shard confirmed none for 18 s.
- Sync sets were whole 8 s after the restart from a loss of all power. One primary on a full machine went on shedding at times for 35 s more.
- The 708,492 recorded operations failed only the check of copies, for a machine that had been left off on purpose without `--gone`.

## What follows from it

The machines were a third idle, so the tail is what to attack: repeat the work of a stalled hop, and then send fewer packets. The gateways' collapse and the swamped control store are bugs that no smaller run had shown.

The next run needs three gateways or more in each region, and three cores for each generator with `GOMAXPROCS=2`. `--interval 2s` keeps a generator's file near 0.6 MB, compressed.
For a loss of power, stop every process at one agreed time and start them at another, and delete the notes in shared memory as a reboot does. This run took 17 minutes, five of them for the machines' start.
