# How clients reach the nodes

## The question for separate machines

An app server talks to every group, so a packet holds one read, and packets set the cost. Loopback hides most of a packet's cost, so one machine cannot rank the ways to fill them.
Which of these takes the fewest cores, the clients' included? What does each add to a read, and how many reads does one frozen machine delay?

1. Direct connections to nodes of 86 shards, several on a machine.
2. The same nodes behind a pool of gateways in each region.
3. One connection for each machine. It is built as one node for each machine, with the shards of all the nodes that it replaces.
4. Those large nodes behind gateways.

Four groups' load is the least at which the third differs much from the first, and a group needs 63 hosts.

## The run

Build 6aa15eee ran on 66 servers of 3 cores, 12 gateways of 3 and 12 generators of 5, in six regions with real delay, 0.1% loss, TLS and fsync.
The load was the Murmur mix on 24,000 users, at 16,800 writes and 1.26 million reads a second. A crowd of 2,000 made the writes and a fifth of the reads, and only it used the gateways.
Each row is one run. Cores are the machines' own counts over 32 calm seconds, or 10 for the last row, and include the network's tunnels. No answer was wrong.

| | Servers | Gateways | Generators | All | Nodes' processes | TCP segments a second, millions |
|---|---|---|---|---|---|---|
| 252 nodes, direct | 90 | | 36 | 126 | 42 | 3.3 |
| 252 nodes, gateways | 70 | 22 | 34 | 126 | 34 | 3.4 |
| 63 large nodes, direct | 69 | | 34 | 104 | 33 | 2.8 |
| **63 large nodes, gateways** | 46 | 20 | 32 | **98** | 25 | 2.9 |

Two of the twelve generators' machines were far slower than the rest. In the last two rows one was up to 5 s late, so those runs served only about 92% within a second.
The times below leave those two out, and cover 12 s. The last column is one generator's, in the 8 s for which a machine of its region was frozen: a follower's, or one of its two gateways'.

| Milliseconds | Plain ping p50, p99 | Read p50, p99 | Write beyond its trips, p50 | Excess lag p99 | Read p99 in the freeze |
|---|---|---|---|---|---|
| 252 nodes, direct | 4.1, 25 | 7.0, 62 | 21 | 41 | 28 |
| 252 nodes, gateways | 2.5, 14 | 6.5, 31 | 17 | 24 | 89 |
| 63 large nodes, direct | 3.3, 15 | 6.6, 25 | 20 | 24 | 20 |
| 63 large nodes, gateways | 2.6, 32 | 6.9; a third generator was late | 17 | 31 | 62 |

That generator had every read served within a second in all four freezes.

## Decision

Run one node on each machine, with as many shards as the machine can hold, and put thin clients behind gateways.

- One node in place of four saves a fifth of the cores, since a tree's frames, proofs and syncs then carry four times as much.
- Gateways cost about what they save. They are chosen because they take a third of the load off the servers, which hold the data and are the harder to add, and because a restarted node then meets no crowd.
- The price is the reach of one failure. A member's machine then stops the writes of all its shards, where packed nodes of several groups would seldom have had two members on it. A frozen gateway delays all its clients' reads once, by under 0.3 s here.

**The aim of half the cores is missed:** the best row takes 78%. Estimates on paper, for 3,000 app servers that make every read, had given 1,560 cores for direct connections, 920 with gateways and 680 with one connection for each machine of ten nodes.
They assumed 5,000 reads a second from each app server, so that a 3 ms frame holds 15. These clients make 126, and 20,000 of them would make 150 each. So a client's packet holds one read whoever it goes to,
and a gateway only moves that cost. Fewer and busier clients would gain more, and were not measured.

A separate process on each machine that passes frames on to its nodes was not built. It would have the large node's packets from clients, the small nodes' trees, and one more hop.

## Busy cores

Run one node on each machine, and put thin clients behind gateways. These are the busy cores of whole machines, the clients' included, at four times the slice's rates with a crowd of 2,000.
Each row is one run on 66 servers in six regions.

| Nodes | Clients connect | Servers | Gateways | Clients | All |
|---|---|---|---|---|---|
| Four on a machine | Directly | 90 | | 36 | 126 |
| Four on a machine | Through gateways | 70 | 22 | 34 | 126 |
| One on a machine | Directly | 69 | | 34 | 104 |
| One on a machine | Through gateways | 46 | 20 | 32 | 98 |
