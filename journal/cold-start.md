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
