# The control store's load in a large fleet

**Problem.** Three costs of a control member followed the nodes. Each node kept a connection to every member, and the planner another to every node: 1,062 open files at 504 nodes.
A start cost the five members 73 ms of CPU for each node, of which TLS handshakes were a quarter to a third. And every step of a move stored the whole layout, of which etcd keeps the last 5,000 in memory.
2,400 direct writes of 0.2 MB had taken a member to 827 MB.

## Decisions

- **A node outside every sync set keeps one connection,** to a member drawn at random, in a cluster of several groups. It still vouches, defends its name and watches the layout, so no rule of safety changed.
  It gets past a silent member in 0.7 s, not 0.25. A recruit connects to all members once it has its seat.
- **The planner hears of a settled group through one of its nodes.** It asks directly whoever is missing from that answer, and every node of a group that a move involves.
- **A large layout is stored as a base and a patch** of at most 8 KiB. The base is written again when the patch outgrows that. A test holds 40 moves at 3,000 nodes to a tenth of the bytes.

| Option | Why not |
|---|---|
| Followers never call the store, and get layouts down the tree | It would make the load follow the groups exactly. But followers are the witnesses of S10, and each must compare the store with its own memory. Not built. |
| Followers wait at a restart, so that members go first | It would also slow every single restart. Not built. |
| etcd keeps only 250 entries | A far member would need a snapshot whenever 3,000 nodes register. Not tried. |
| A second port, so that etcd serves gRPC without Go's HTTP server | The members' metrics would move. Not tried. |

## Figures

`BenchmarkFleet` with 1,008 nodes on one quiet machine of 32 cores, which they fill while they start. Two of the three runs before the change passed the time limit that I had set, 130 s.

| | Before, one run | After, three runs |
|---|---|---|
| Open files of the busiest member | 2,070 | 358, 357, 370 |
| Cores of the five members, idle | 0.74 | 0.54, 0.55, 0.53 |
| Their CPU in a first start, s | 69 | 68, 60, 66 |
| Their CPU in a restart, s | 91 | 69, 82, 87 |
| First start; restart, s | 33; 44 | 31, 30, 34; 36, 42, 44 |
| `status`, s | 1.9 | 1.9, 1.7, 1.8 |
| The dashboard's first and next look, s | 0.62, 0.16 | 0.60 to 0.75, 0.14 to 0.23 |

I expected the CPU of a start to halve, and it did not fall. The likely cause is that starved nodes time out and then dial the other members after all; that is not confirmed.
