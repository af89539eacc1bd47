# Where the time goes

This is the main job on [the rig](rig-runs.md): one group of 63 nodes on 24 machines of two cores, which is a 47th of Murmur. It is not the full size.
The one run at full size so far [was not held](full-size.md), and one group already shows the waits that would spoil another.

The load is the Murmur mix at 4,200 writes and 315,000 reads a second, from a crowd of 2,000. Machines' times are from `/proc`, read every 2 s, and the lock's from the nodes' metrics. Each figure is from one run.

## Before the redesign of overload

The build is `6e8a7280` with the metrics of the lock. Calm is 26 s with no fault.

| Request, in calm | Typical | Slowest 1% | The limit, and how it was counted |
|---|---|---|---|
| A read | 8.8 ms | 70 ms | 5.9 and 56 ms, which is a plain UDP ping between the same machines |
| Excess lag | 11 ms | 88 ms | The same ping, since the sample is itself a read |
| A write, beyond the round trips of its regions | 81 ms | 307 ms | About 13 ms typically: two pings, for the trips to the forwarder and to the secondary, and an fsync of under 1 ms |

So reads and lag are within twice the limit of these machines, and writes are at six times it.

| Share of a machine's two cores, in calm | Nodes' own code | Their system calls | The network's tunnels | Taken by the host | Idle | Threads of nodes that wait for a core |
|---|---|---|---|---|---|---|
| The median server | 17% | 10% | 13% | 6% | 37% | 1.2 |
| The 90th percentile, of each column by itself | 24% | 13% | 17% | 35% | | 2.8 |
| The primary's | 23% | 11% | 14% | 35% | 9% | 3.4 |

The rest is interrupts and the sampling itself. No machine waited for its disk more than 1% of the time. A server sends and receives about 32,000 packets a second.

**Writes mostly wait, and they wait for a processor.** The primary uses 0.4 of a core, yet its lock is held for 57% of the time, so the holder is often off the processor.
A write spends 111 ms in the primary, of which 62 are the trip to the far secondary. The primary's machine was the busiest because its host took a third of it, and the planner does not look at that.

| Seconds after the restart from a loss of all power | Half | 90% | The last |
|---|---|---|---|
| Nodes have started | 2.2 | 3.1 | 4.4 |
| Reads are served within a second | 12 | 17 | 19, for 99% |

The primary took over after 5.6 s, and had its sync set after 8.2. The first write was confirmed after 7 s, and writes were prompt after 26. The limit is about 5 s: the last node's start, one swap and one round.
Meanwhile steps for peers held the primary's lock for half of the time, forwarders waited up to 4 s for a turn, and a quarter of the writes that it read were overdue.
The last writes were last because they waited behind others whose callers had gone. So the cure is in how the nodes coordinate, and not in less work for each write.

At eight times the load, the primary confirmed 14,300 writes a second, with its lock held for 93% of the time.

## After it

The build is 8d775dd2, with 30,000 users, on other machines. Calm is 20 s with no fault. The machines were quicker, so the calm figures show no gain of the redesign.

| Request, in calm | Typical | Slowest 1% | The limit, counted as above |
|---|---|---|---|
| A read | 7.9 ms | 46 ms | 4.6 and 29 ms |
| Excess lag | 7.7 ms | 74 ms | The same |
| A write, beyond the round trips of its regions | 31 ms | 102 ms | About 10 ms typically |

| Share of a machine's two cores, in calm | Nodes' own code | Their system calls | The network's tunnels | Taken by the host | Idle | Threads of nodes that wait for a core |
|---|---|---|---|---|---|---|
| The median server | 17% | 9% | 15% | 11% | 38% | 1.0 |
| The 90th percentile, of each column by itself | 22% | 12% | 18% | 33% | | 2.5 |
| The primary's | 23% | 12% | 21% | 10% | 16% | 2.7 |

After the first of three restarts, the sync set was whole at 6.9 s. Half of the reads were in time at about 9 s and 99% at 12 s, and 99% of the writes at 16 s. The limit is still about 5 s.

**What stands in the way is now processor time, and no longer the order of the work.** Under 4% of the writes that a recovering primary reads are overdue, against a quarter before.
But its machine is up to 99% busy then, mostly with followers and their returning clients, so for some seconds it takes fewer writes than arrive.
Packets cost a server as much as the nodes' own code does. So the next steps are fewer packets and wake-ups for each write, and a primary on the least busy machine.

## With batches, one loop for reads, and roles by load

The build is d50cc964, with 60,000 users, on other machines again. Calm is ten minutes with no fault.

| Request, in calm | Typical | Slowest 1% | The limit, counted as above |
|---|---|---|---|
| A read | 4.3 ms | 34 ms | 1.9 and 21 ms |
| Excess lag | 10 ms | 88 ms | The same |
| A write, beyond the round trips of its regions | 39 ms | 147 ms | About 5 ms typically |

| Share of a machine's two cores, in calm | Nodes' own code | Their system calls | The network's tunnels | Taken by the host | Idle | Threads of nodes that wait for a core |
|---|---|---|---|---|---|---|
| The median server | 16% | 9% | 15% | 4% | 43% | 0.9 |
| The 90th percentile, of each column by itself | 21% | 13% | 20% | 10% | | 2.2 |
| The first primary's | 22% | 13% | 21% | 11% | 14% | 3.3 |

After the first of two restarts, half of the reads were in time at about 8 s, 90% at 12 s and 99% at 15 s. Half of the writes were at 15 s, and 99% at 21 s. The limit is still about 5 s.

**The table has hardly changed.** System calls and tunnels take half as much again as the nodes' own code, so cheaper code bought little. A server handles 38,000 packets a second, and the primary's 48,000.
The primary uses under 0.4 of a core, but shares its two with two followers and their packets, and that machine is the fullest wherever the seat goes. Writes wait there for a processor.
Two things should help, and neither has been tried here: the crowd behind gateways, which fills its packets, and fewer reads for followers that share a machine with a primary.

## With reads kept off a recovering primary

The build is 4bf65133, on other machines again. Calm is 50 s with no fault, beside two recorders.

| Request, in calm | Typical | Slowest 1% | The limit, counted as above |
|---|---|---|---|
| A read | 5.1 ms | 29 ms | 2.5 and 15 ms |
| Excess lag | 12 ms | 67 ms | The same |
| A write, beyond the round trips of its regions | 54 ms | 210 ms | About 6 ms typically |

| Share of a machine's two cores, in calm | Nodes' own code | Their system calls | The network's tunnels | Taken by the host | Idle | Threads of nodes that wait for a core |
|---|---|---|---|---|---|---|
| The median server | 19% | 10% | 17% | 4% | 36% | 1.2 |
| The 90th percentile, of each column by itself | 23% | 13% | 20% | 13% | | 2.4 |
| The primary's | 25% | 13% | 21% | 13% | 8% | 3.2 |

| Seconds after the restart from a loss of all power, three times | Half | 90% | 99% |
|---|---|---|---|
| Reads are served within a second | 7, 6, 5 | 8, 8, 14 | 10, 9, 15 |
| Writes are | 12, 9, 7 | 15, 14, 15 | 15, 16, 15 |

The sync set was whole after 6.4, 4.9 and 4.6 s, so the limit is still about 5 s. The last writes are last because [the primary works off the outage's backlog](recovering-under-load.md) with half a core. In the third restart, one generator's host took half of its time.

**Calm is unchanged, and what stands in the way is the primary's machine.** It is 91% busy, of which the primary itself is a fifth, and three threads wait for its two cores at any moment.

## With a limit on intake, and a quicker restart

The build is c971d794, on other machines again, whose hosts took more. Calm is 63 s with no fault. One generator ran late for part of it, which is in the reads' and writes' slowest 1%.

| Request, in calm | Typical | Slowest 1% | The limit, counted as above |
|---|---|---|---|
| A read | 7.6 ms | 285 ms | 4.4 and 56 ms |
| Excess lag | 10 ms | 98 ms | The same |
| A write, beyond the round trips of its regions | 51 ms | 336 ms | About 10 ms typically |

| Share of a machine's two cores, in calm | Nodes' own code | Their system calls | The network's tunnels | Taken by the host | Idle | Threads of nodes that wait for a core |
|---|---|---|---|---|---|---|
| The median server | 18% | 10% | 15% | 10% | 35% | 1.1 |
| The 90th percentile, of each column by itself | 22% | 12% | 20% | 29% | | 2.1 |
| The primary's | 27% | 13% | 21% | 12% | 11% | 3.2 |

| Seconds after the restart from a loss of all power | Half | 90% | 99% |
|---|---|---|---|
| Reads are served within a second, in the run of bea121b6 | 4.7, 4.5, 5.5 | 5.7, 7.5, 7.5 | 12.7, 12.5, 9.5 |
| Writes are | 6.7, 7.5, 8.5 | 6.7, 8.5, 9.5 | 8.7, 10.5, 11.5 |
| Reads, in this run | 6.5, 6.6 | 9.5, 8.6 | 14.5, 11.6 |
| Writes | 15.5, 10.6 | 16.5, 16.6 | 18.5, 17.6 |

A sync set is now whole after about 4 s at best, which is the limit. In this run it took 6 s, and the last writes were last because the primary's host took 16 to 30% of a machine that was 93% busy.
**Lag is within twice the limit of these machines, and writes are at five times it.** What stands in the way is unchanged: three threads wait for the primary's two cores, and packets cost more than the nodes' own code.
