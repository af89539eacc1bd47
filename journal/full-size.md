# Full size

## Questions for a twelfth of it

The limits are 1,000 machines and 2,048 cores, generators included. That leaves about 708 servers and 282 generators, all of two cores. [An eighth of that](rig-runs.md#questions-an-eighth-of-murmur) served 55% of its peak.
A full run can be afforded once, so four groups on 60 servers settle its shape first.

1. Does a generator of two cores keep up with one group's load, or does one of eight with four groups' do better?
2. Does a gateway on each generator's machine bring the servers below saturation?
3. What share of the peak do small nodes carry, and do the same machines carry all of it with one node each?

## Answers

The build was `f475a4a4`, with 12,000 users and a crowd of 1,700. Each row is 12 s at the peak, after 12 s at half of it. No answer was wrong.
Cores are the machines' own counts, with the network's tunnels, and without the further fifth that their hosts took.

| Nodes | Generators | Crowd | Served in 1 s | Read p99, ms | Servers' cores, of 120 | Generators', of 48 |
|---|---|---|---|---|---|---|
| 252 small | 24 of two cores | Direct | 100% | 342 | 74 | 34 |
| **252 small** | **24 of two cores** | **Gateways** | **100%** | **112** | **60** | **37** |
| 252 small | 6 of eight | Direct | 13% | 7,864 | 63 | 42 |
| 252 small | 6 of eight | Gateways | 91% | 2,818 | 61 | 35 |
| 63 large, on 126 cores | 24 of two cores | Direct | 99.4% | 422 | 60 | 33 |
| 63 large, on 126 cores | 24 of two cores | Gateways | 100% | 216 | 40 | 36 |

**I had drawn the wrong lesson from the eighth.** I had blamed too few cores, and asked for larger generators. The same cores serve the whole peak when each generator has one group, and collapse when one machine and process have four.
Large nodes save a third of the servers' cores. But their one primary then takes 17,000 writes a second on two cores, and the median write took 143 ms beyond its trips, against 47. So the full run keeps its 3,000 nodes.

The second row then lost a region, and all power. The sync sets were whole 8.5 to 10.2 s after the restart, of which control members of one core took 6.5 to come up.
The generators needed twice their usual processor time in the outage, and fell 10 s behind. [That is now cheaper](after-an-outage.md#the-piles-own-cost).

## Questions for the whole fleet

Four groups cannot answer these, since the control store, the layout and a region's loss all grow with the fleet.

1. Do 3,000 nodes start on this design?
2. Is the whole peak served, and do roles stay put among 141 members on uneven machines?
3. Does anyone notice 3,000 nodes dialling an absent control store, or its return?
4. How long do writes stop when a region's loss makes dozens of sync sets change at once, and when all 47 recover from a power loss together?
5. What do `status` and a control member's sockets cost at that size?

At most 500 machines could be had. So servers and generators get four cores, and one more question comes first, again on four groups. Was it the large process that collapsed, or its machine's tunnel? Two processes on each generator tell.

Those 30 servers and 12 generators served all of the peak for 24 s, with a read p99 of 26 ms and an excess lag p99 of 24. So a machine's tunnel carries two groups' load. Their hosts took only 2% of their time, which I should have taken as luck.

## The run

Build `b3900276` ran on 500 machines and 2,020 cores, for 620 s at the peak. [Its figures](#its-figures) are below. It cost 772 core-hours, with a shorter run at half the peak.

**The generators fell short again.** The hosts took 12% of the servers' time and 10% of the generators', and over half on some machines. 90 of the 282 generators were over a second late at p99, and one ended five minutes behind.
A late generator's reads count as unserved, so the whole run served 86% in calm. I give the figures of the 166 that stayed within 250 ms beside it. That choice flatters, since a slow cluster can also make a generator late.
At half the peak the generators still took 371 cores against 430, and 99.0% was served.

**A starved primary is the worst fault that the run found.** Three of the 47 primaries were on machines that were 89 to 94% busy, mostly with eight followers and the tunnel. One ran for 0.32 s of each second, while its threads queued for 2.4 s.
Those three groups shed up to nine tenths of their writes. Two handed over after the 40 s that the rule asks for, and were well until the plan brought the shards back.
The third kept its shards for almost seven minutes. Its far secondary was starved too, and all three members told each other that they were busy. [That rule has since changed](bugs/two-starved-members.md). Placement does not weigh a machine's load, and a member gets no larger share of it than a follower.

**A cut that takes the control leader is slow.** At half the peak, eu-west was cut off. No swap landed for 7.8 s, and 16 groups then had gaps of 8 to 17 s outside it. The member in us-east had 40 to 60% of its time taken by its host.
With us-west cut off at the peak there was no election, and swaps took about 0.16 s.

**After the power loss the servers were quicker than the clients.** Takeovers came 7 to 10 s after the restart, and the last primary had a recruit after 12. Generators at 85% of their processors then needed a minute for their backlog.

Three recorders' 685,132 operations passed every check of safety at the peak, and 151,171 at half of it. The second set failed `enough`, since the recorders sent their `LOCAL` scans to nodes without the shard. [Other questions stay open](open-questions-at-full-size.md).
Write gaps were measured and not judged, since a recorder counts the cut and the time without power too.

A generator's clients use only its own group, and two generators share a gateway. Real ones would use all 47 groups, so a gateway's frames would be emptier, and the servers would cost more.
In the four-group runs, the regions in which a follower served almost nothing were those with a machine that lost half of its time to its host. Clients leave such a follower on purpose.

## Its figures

| Role | Machines | Each runs |
|---|---|---|
| Servers | 348 of 4 cores | 8 or 9 nodes, with the defaults |
| Generators | 144 of 4 cores | A gateway, and two generators that each load one group |
| Control store | 5 of 8 cores | One member |
| Recorders | 3, with 12 cores in all | `cascade verify record --sample 8` |

The load was the Murmur mix on 470,000 users. A crowd of 20,000 clients behind the gateways made the writes and a fifth of the reads. Each client used only one of the 47 groups, which costs less than using all.

**The generators could not make the whole load.** Their hosts took a tenth of their time, and 90 of the 282 fell over a second behind. They made 14.7 million reads a second, and 86% of those were served within a second of their schedule.
Unless it says "all", the table has the 166 generators whose own delay stayed under 250 ms at p99. At half the peak, all generators had 99.0% served.

| Event | Target | Measured | |
|---|---|---|---|
| Cold start | Every copy serves within 60 s | 31 s | Met |
| No fault, for 150 s | The load is held, and no role changes | Every read was answered, with a p99 of 115 ms, beside 47 ms for plain pings. Excess lag p99 was 175 ms. 2% of all writes were shed, and 16 groups changed members. | Missed |
| A machine loses power every 10 s, twelve times | Write gap p99 of 2 s | The longest gap was under 2 s in 42 groups, at most 3.2 s in four, and 21 s in one whose primary was starved. | Missed |
| | 99.999% of writes reach a follower within 2 s | 99.97% | Missed |
| us-west is cut off for 20 s | Writes elsewhere within 5 s | 44 groups did, and three took 5.4, 8.9 and 11.8 s. | Missed |
| | Fresh within 30 s, with no snapshot | Excess lag p99 of all was under 0.4 s after about 16 s, and no snapshot was sent. Over 0.1% of samples were still late after 28 s. | Partly met |
| Everything loses power | Writes within 10 s of the restart | After 8 to 19 s, and 10 s in the median group | Missed |
| | 99% served within 30 s | 85% after 32 s, and 98% after 64 s | Missed |
| The control store is down for two minutes | Healthy shards notice nothing | No role changed, and 99.999% of reads were served. 562 reads failed, and the nodes took 7% more processor time. | Nearly met |
| Throughout | No loss and no wrong answer | None among all 8.9 billion answers, or the recorders' 685,132 operations | Met |

The shed writes belonged to three groups whose primaries were on full machines. A cut of the region with the control leader, at half the peak, stopped 16 groups for 8 to 17 s. The fixes for [the first](bugs/two-starved-members.md) and [the second](bugs/store-stalls-after-its-leader-is-lost.md) have run only on one machine.
The servers kept 708 of their 1,392 cores busy, and their hosts took another 163.

## As the fleet grows

In a cluster of several groups, only the members of sync sets stay connected to every control member. Any other node keeps one connection, and the planner hears of each group through one of its nodes.
At full size a control member had 700 to 2,100 sockets, and up to 5,200 just after a power loss. `cascade status` took 6.6 s there, across the six regions.
With 1,008 nodes on one machine of 32 cores it takes under 2 s, and the dashboard's look at all nodes 0.2 s
(`go test ./internal/lab/devcluster -run - -bench Fleet -benchtime 1x -fleet-nodes 1008`, three runs).

Every node holds the whole layout, since any node describes the cluster to a client and forwards any key. It builds a router only
once a Redis client needs one (`go test ./internal/server/node -run - -bench Fleet`, six runs on a busy machine).

| Nodes | Memory for the layout and each shard's counters | With a router | Taking a move between other groups | With a router |
|---|---|---|---|---|
| 63 | 0.02 MB | 0.06 MB | 0.01 ms | 0.01 ms |
| 3,000 | 0.6 MB | 2.3 MB | 0.14 to 0.33 ms | 0.13 to 0.35 ms |

In the simulator (`go test ./internal/lab/sim -run - -bench Fleet -benchtime 1x`), fleets of 63, 630 and 3,000 nodes send 32 frames a second a node when idle, and
416 to 486 at the peak's rate of writes. A node has 11 or 12 peers. [Placement](placement.md#grouped-or-scattered) compares that with scattered shards.
