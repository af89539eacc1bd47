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

Build `b3900276` ran on 500 machines and 2,020 cores, for 620 s at the peak. [The manual](../docs/scale.md#full-size) has the figures. It cost 772 core-hours, with a shorter run at half the peak.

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
