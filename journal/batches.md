# Batches two milliseconds apart

**Problem.** Once [the write timers had gone](write-path.md), a primary with 4,200 writes a second synced 1,300 to 2,000 times a second. So did both secondaries, and each batch sent a frame down every edge of the tree.
On busy machines each of those wake-ups queues. The timers had gone because they slowed callers who wait for each answer, and that must not come back.

## The rule

A small batch waits until 2 ms after the last. The wait ends as soon as the primary has as many writes open as it had at any time in the last round of 100 ms.
Callers who each wait for an answer reach that number with every batch, and then nobody else can come. Independent callers seldom reach their own peak.

| Other ways to tell them apart | Why not |
|---|---|
| Hold every batch above 1,000 writes a second | Eight callers made 2,645 and 2,724 writes a second, against 3,841 and 3,378 with the rule in the same runs. |
| `pace.Pacer`, which holds as an experiment and watches the rate and the timing | Not built. A commit takes about 1.3 ms, so waiting callers return in the last third of a 2 ms gap, which is its sign of independent ones. Eight of them would also keep nearly the rate that it asks for. |
| Go by the usual size of a batch, in place of the open writes | Not built. Callers who have once split into two groups would stay so, and one group would wait out the other's commit. |

A lone caller among other clients' independent writes is not seen that way. So a router marks its writes as urgent after three in a row that each followed the last answer at once, if those took under 6 ms.
An urgent write used to skip the wait for the primary's last sync too. It no longer does, or many such clients would undo that batching.
**Several waiting callers among independent writes still pay,** about 1 ms for each write. So does one Redis client among others on its server.

## What it gains

`cascade bench --writes 4200 --reads 2000` ran on 86 shards, on a machine of 32 vCPUs. `perf stat` counted for 2 s, which itself costs some time. The host was contended for half of these runs, so the table has the calmest of three for each build.
Figures are for each second. The later build also [applies beside its steps](applying-beside-the-steps.md), which batches of this size seldom do.

| One client, seven nodes | The primary, before | After | A secondary, before | After |
|---|---|---|---|---|
| Processor time, ms | 1,050 | 619 | 614 | 296 |
| Switches of threads | 18,500 | 11,800 | 12,200 | 6,700 |
| System calls | 55,500 | 31,900 | 30,900 | 12,700 |
| Syncs | 1,960 | 479 | 1,810 | 476 |
| Packets sent | 13,300 | 4,350 | 4,920 | 1,610 |

A write's p50 went from 1.6 to 2.6 ms, its p99 from 6.0 to 4.6, and the p99 of lag from 1.8 to 1.2. The other runs gave the primary 857 and 973 ms before, and 845 and 681 after. The three members now take 1.2 cores, and a server with no protocol takes 0.54.

These are such counts divided by all writes, with 16 nodes and 500 clients that write through forwarders. Nodes were told apart by their counts. The last column is from the seven nodes, on a busy machine, and includes its reads.

| For each write | The busiest forwarder | The primary | Each secondary | The first follower |
|---|---|---|---|---|
| Switches of threads, before; after | 1.7; 1.3 | 3.8; 1.9 | 2.6; 1.6 | 0.46; 0.32 |
| System calls | 6.2; 4.8 | 11.8; 5.9 | 6.7; 3.2 | 2.4; 1.7 |
| Packets sent | Not recorded; 1.1 | 3.2; 1.1 | 1.2; 0.45 | 1.0; 0.6 |

## What is left, and what did not help

In a profile of the primary, Go's scheduler takes 31% and the steps 34%. Each frame of writes wakes the poller, then a worker, and then a spare thread that finds nothing to do. On a secondary, the runtime's monitor takes 21%: every sync wakes it, and it then polls every 20 µs.

| Tried | The primary's ms a second, and its switches | A secondary's | Kept |
|---|---|---|---|
| As it is | 619 and 681; 11,800 and 10,500 | 296 and 345 | |
| `GOMAXPROCS=2` | 592, 615 and 634; 11,100 to 12,100 | 278 to 298 | No |
| A sync gives up its processor at once, by the runtime's private `entersyscallblock`, and no processor stands in for it | 713 and 622; 13,200 | 290 and 266 | No |
| That, and `GOMAXPROCS=1` | 579 and 523; 8,100 and 8,500 | 308 and 264 | No |

I had expected a third from the last row. It halves the monitor's wake-ups on a secondary, but each sync then starts another thread. A tenth is not worth a private function of the runtime, and a write to the log that blocks would stop the whole node.

- **A forwarder could hand on checked bytes.** Decoding, checking and encoding are 2.2% of its profile, against 30% for the scheduler and 22% for sending. Not built.
- **A primary sends its own Redis clients' writes to its own port.** Under 50 such clients, those sends and receives were about 7% of its profile. Few Redis clients are at their primary, so a second way into the node was not built.
- **A sender could hold its writes in the primary's place.** That would save most of the primary's wake-ups, but only where one client brings all the writes. With five forwarders it adds a millisecond and saves little. Not built.

## A stall of over a second

One run on a busy shared disk had writes that took 3 to 12 s. In the 2 s that were counted, the two busiest nodes began no sync, and took under 70 ms of processor time a second. That fits a sync that did not return, but the run's logs were not kept.
A node now logs each sync of 200 ms, and has a histogram of all of them.
