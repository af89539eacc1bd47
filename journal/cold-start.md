# 3,000 nodes that start at once

## Problem

With 630 nodes, a cold start took 12 s, though many nodes logged that the control store did not answer. With 3,000 nodes on 36 machines, and five
control members of 2 cores in five regions, it never ended. The shards were placed after 26 s. At 70 s no machine had all its nodes ready, the members were
still saturated, and their memory was growing.

A call went to one more member every 250 ms, and was given up after 1.2 s. That suits a failover, where a few nodes need an answer soon. Here it
sent five copies of every call, and once the queue passed 1.2 s all of the store's work was for callers that had left. They then asked again.

## Options

| Option | Outcome |
|---|---|
| **Calls that every node makes wait longer after a timeout, and go to two members at most** | All ready in 41 s on the same machines (96994e5) |
| Sleep after a failure | Not built. It delays recovery after a real outage by the whole sleep, while a longer timeout ends with the first answer. |
| Longer timeouts for every call | Not built. A swap must get past a silent member at once. |
| Followers read no configs at start | Not built. It would shrink the herd, but a larger fleet would meet the same collapse. |

The same commit makes a registered node that waits for its layout ask the store every 4 s, not every second. The two were not measured apart.

## Left

Nodes still call the store in their first seconds in proportion to the fleet, and it is the slowest part of a start. In the 41 s, with 83 nodes to 4 cores,
44 takeovers happened before the fleet was ready, and members had opened connections to most of their groups: up to 1,264 sockets on one node.

## On control members of one core

On 1,000 machines of one core (c1bf71b, one run) the start stopped halfway; [the record of that run](full-size-of-earlier-builds.md#one-core-a-machine) has the times. A rehearsal with 63 nodes could not
show it. I had kept the members at one core like every other machine, knowing that two cores had needed 41 s.

Between 80 and 90 s, over a thousand running nodes logged that the store did not answer. In the next 70 s no node started. The members had no profile taken,
so the cause is inferred from the logs and the code:

- A group proves nothing until its members have started. Meanwhile each of its running nodes reads all 87 configs every 2 to 4 s. A planned member that has no
  config yet asks again 100 ms after each failure. So every node that starts adds load, until those that still need the layout get no answer in time.
- Each member ended with 6,000 to 8,000 sockets, where the nodes need 3,000. Connections that time out and are dialled again would explain that, and each costs a handshake.
- On this network the first packet between two of so many machines can wait for seconds.

This was also the first run at full size since nodes [redial differently](packets.md#the-control-stores-absence) and start at the nearest member. Its part is not known.

## On one machine

One member was held to 3% of a core, by stopping and continuing its process, and 63 nodes with 480 shards started at once. Each figure is one run on a busy machine.
All rows but the first have a planner that waits 7 s for its first configs, which placed the shards after 16 to 21 s and not 39.

| Change | All ready |
|---|---|
| None | None after 72 s |
| Only the planner's wait | None after 72 s |
| Timeouts that double up to 38 s | None after 120 s |
| The same, and followers ask a slow store less often | 123 s |
| The same, and etcd does not write out its slow requests for a warning | 55 s |
| The same, and large reads take turns | 45 s |
| The same, with the timeouts as they were | 100 s |
| **The same, and after a timeout a large read waits 15 s at a member that has just answered** | 42 s |

I gave up the long timeouts although they worked. After an outage, a call could have waited 38 s at a member that was stuck, while the others were back.
With three members at 5% and 960 shards, no node was ready after 104 s before, and all were after 41 s.
