# Forwarders, and retries that cannot feed on themselves

## Problem

At `99a3844` every client wrote to the primary itself, and searched for it when a write was late. From 500 clients the members filled within
30 s and did not recover. On one machine, 2,000 clients at a third of the slice's reads had under 0.2% of their reads served within a second, in three
runs of three (`b1beb5b`, which has the old client and the new load generator). That generator was itself seconds late, busy with the clients' retries.

**No figure here is from the rig.** No separate machines could be had. Tables are from an otherwise idle 32-vCPU AMD EPYC VM with emulated delay and
loss, three runs each. Single observations are from a VM whose load average was 30 to 100, where a request cost two or three times as much.

## Direct writes or forwarders

Both had the same bounded retries. Direct writes are `3ad6ac6`, though the measured builds of both were made before the last four rows of the next table.

| 2,000 clients on the slice, six regions, TLS | Direct | One forwarder a region |
|---|---|---|
| The primary's cores | 0.94, 0.94, 0.96 | 0.64, 0.68, 0.67 |
| Most memory of any node, MB | 381, 371, 373 | 258, 261, 240 |
| **300 clients on two cores; the primary stops for 2 s** | | |
| Writes served within 1 s during the stop, % | 15, 1, 21 | 85, 90, 90 |
| The same in the next 5 s | 89, 29, 96 | 100, 100, 100 |

Forwarders won. The latencies of the slice's runs are left out, since the generator was late in five of six. With forwarders, the members took
1.50, 1.46 and 1.47 cores for 20 clients, and 1.46, 1.51 and 1.43 for 2,000. The price is one hop: a lone writer's median went from 0.76 to 0.88 ms, and
write p99 on the slice from 5.3-6.6 to 6.4-8.5 ms.

| Other option | Why not |
|---|---|
| Each client's own follower forwards | Sixty forwarders have too few writes each to share a frame. An earlier trial saved no packets. |
| Forward on a lane between nodes, and remove bundles | A lane loses frames silently, so it needs its own repeats, and the node's router already has the rules for `UNKNOWN`. A bundle also carries both directions on the same connections, so it sends fewer bare acknowledgements. Not built. Bundles left the clients, and stay as the forwarders' long links. |
| Forward up the tree | It puts every far write on the near secondary, which already feeds five regions. Not built. |

A forwarder whose machine was paused, with its clock, could give an old write a new deadline. So a forwarded write names the client's last reading of that
clock, and goes back unsent if the link to the primary is newer. That costs one more trip in the region on a new link.

## All members stop for 7 s

I expected forwarders and a small budget to settle this case too. They did not, and each row below was the next thing in the way.

| What was seen | Change |
|---|---|
| A stale read took a goroutine, a timer and its own packet: 21% of all CPU. | A copy with no proof refuses within the batch (`08a0d74`). |
| Handshakes took 19 to 30%, many for callers that had left. A fixed rate does nothing on a machine that 24 nodes share. | A timer frees each place, so a starved node admits fewer. A closed socket gets no handshake (`08a0d74`). |
| One retry a shard at a time does nothing for a client with one call a shard. An outage cost more than the calm. | All of a client's calls to a troubled node wait for one beat (`24715bd`). One retry for a whole group was tried first, and dropped: a stuck shard could starve a healthy one. |
| The calm took nearly both cores, so a backlog could not drain. | Batches grow apart while writes are late (`63b9340`). Not measured alone. |
| **The last resort was the old loop.** Counting each dial by its caller showed 24,000 questions a second for the primary, and 350 dials. A write that had waited 6 s went to the primary, got through as it resumed, and moved its whole client there. | A forwarder says when the primary is only slow, and one write a second scouts (`055c85e`). Dials then stopped within 3 s. |
| Retries of the backlog came one to a frame, and a limit of 8 open writes a shard shed them to be sent again. | Retries wait for a beat, and the limit is 32 (`6e057b0`). |
| Old writes kept new ones late. | Their retries draw on the budget (`6320c36`). |

I blamed the busy machine for a long time, and read CPU profiles, which showed only sockets. The count by caller found the loop in one run.

| Writes served within 1 s, from 5 to 8 s after the members resume, % | |
|---|---|
| Direct | 0, 0, 0 |
| Forwarders, after the first three rows | 0.2, 14, 57 |
| After the fourth | 10, 64, and one run in which writes went on during the stop, so it did not test this |
| After the sixth | 30, 100, 100 |
| After the seventh | 86, 100, 100 |

The test asks for 99%, so it still fails one run in three, and more often on a busy machine.

## What that broke

Making the last resort rarer made it too rare. With the old primary and every follower cut from the secondaries, writes stopped for 12.7 s, against 6.5 s
before. [Forwarders under faults](forwarders-under-faults.md) has the repairs. The conflict is real: a client cannot tell a cut-off forwarder from stopped members,
and P5 wants it to go direct within 10 s in the first case, while a crowd must not in the second. The rules for it have grown case by case. A forwarder that
tries another region's forwarder by itself would move that decision out of the crowd, and has not been tried.

## Not measured

The node's rest for connections that ask in vain was not compared with its absence. In one run on four cores, 300 clients of `99a3844` did not stop the new nodes'
writes for more than 3 s, but their generator was saturated by their own searches. One sync set a group was not compared with two or three.
