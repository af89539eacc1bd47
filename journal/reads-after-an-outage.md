# New reads go first after an outage

## The problem

On 24 machines with 63 nodes, 315,000 reads a second and 2,000 clients, everything lost power and started again 4 s later. A primary had taken over 5.6 s after the restart, but 99% of reads were
served within a second only after 19 s. The run's logs, metrics and profiles give this account, in seconds from the restart:

| Seconds | What happened | Evidence |
|---|---|---|
| 0 to 5.6 | The nodes and the control store started, and a primary took over. | Logs |
| 5.6 to 8.2 | The primary repaired its sync set, and proved nothing meanwhile. Reads failed as `STALE` or `UNAVAILABLE`, and machines were 48% busy. | Logs, samples |
| 8.2 to 10 | Proofs reached the followers, and the clients sent all the reads of their last 5 s at once: up to 1.6 million. | The nodes sampled refused hardly any read from second 11 on. |
| 10 to 18 | The median machine was 90 to 97% busy, and the nodes answered 510,000 reads a second and then 403,000, against 317,000 in calm. Each client's gate saw a standing queue, and shed up to 58% of a region's **new** reads while the old ones were served. | Every `OVERLOADED` sampled from then on is the client's own, "the shard answers more slowly than it is asked". |
| Until 17 | One generator, with 13% of the reads, lost half to two thirds of its processors to its hypervisor. It ran over a second late, whatever the nodes did. | Its samples, and a send delay of 1.5 s at p99 |

I had suspected the tree, the handshakes and the budget for catching up. The 1,978 reattaches are 23 moves of a node's 86 shards, mostly back to a better parent. TLS handshakes took 4% of the followers' processor time
from second 2 to 11, and compactions 14%. No snapshot was sent.

So the cause was order. A cluster with half of its load to spare needs twice as long as the pile is deep to work it off, and in order of arrival every read is late for all of that time.
Writes had met [the same problem](after-an-outage.md#new-writes-go-first).

## Options

| Option | Verdict |
|---|---|
| Fail the pile | Quick, but an idle cluster could have served it in a moment. Not built. |
| Nodes take the newest first | The pile is in their sockets, in order, and they do not know a read's age. Not built. |
| The gate ignores the pile | New reads would be late in place of shed. Not built. |
| A fixed share of the pile in flight | A share that suits a near reader takes half a minute at a far one. Not built. |
| **Late reads wait in the client, and leave through a window that follows their delay** | Chosen (`route/backlog.go`). It also takes back the reads that have queued behind a dial. |
| The same, with reads late from 256 ms and not from a second | I expected the last second's reads to matter. It gained nothing that three runs could show, so it was left out. |
| The same, with no quick hedge while late reads are in flight | The nodes of the large run had answered about a fifth more reads than the clients took, and the window's queue is longer than the wait before a hedge. But 99% came after 6, 16 and 11 s, against 7, 6 and 7 without it, in alternating runs. The first two were a little better in their first seconds. It was committed and taken out again. |

## Figures

Twelve nodes and a control member shared one processor, with TLS, three emulated regions and folders in memory. Generators on three more made 45,000 reads and 200 writes a second, with 150 thin clients.
Everything was killed for 4 s. The host was busy, and the runs of the first two builds alternated.

| Build | Sync set whole, s | Reads within a second, in the four seconds that follow | 99% from, s | Shed | Late or failed |
|---|---|---|---|---|---|
| Before | 4.5 | 21, 19, 38, 61% | Not within 20; it also shed before the fault | 111,000 | 388,000 |
| | 4.4 | 32, 48, 69, 97% | 9 | 79,000 | 284,000 |
| | 5.8 | 40, 51, 61, 67% | 12 | 111,000 | 356,000 |
| With the window | 4.2 | 76, 85, 94, 100% | 8 | 9,000 | 214,000 |
| | 3.7 | 83, 98, 100, 100% | 6 | 1,000 | 177,000 |
| | 5.9 | 55, 49, 65, 91% | 10 | 25,000 | 315,000 |
| Late from 256 ms | 6.0, 5.1, 5.4 | | 10, 9, 10 | 29,000, 5,000, 28,000 | 322,000, 246,000, 312,000 |

The price is that more of the old reads time out: 49,000 to 148,000 failed as `STALE` or `UNAVAILABLE`, against 60,000 to 110,000 before.

## What did not improve

With 15 nodes on two processors and 110,000 reads a second, the generators were the ones that ran short. The first version of the window then gave 6, 8 and 13 s, against 8, 7 and 8 s before. At 70,000 it gave 4 against 5.
In the worst run the generators sent almost nothing for two seconds. A profile showed a quarter of their time in the router's timer, much of it in reordering its agenda of waiting calls.
A drought's reads now go straight into the backlog, which spares each one or two of those moves. That was not measured by itself.

A client that is short of processor time still pays for its whole pile just when the cluster returns. An agenda of coarse buckets in place of the heap is the next thing to try.
