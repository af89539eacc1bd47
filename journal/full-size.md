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
