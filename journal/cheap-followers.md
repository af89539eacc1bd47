# What a follower costs

## The problem

On the slice, Cascade took 1.5 to 1.6 times Valkey's cores, and 60 of its 63 servers are followers. The aim was 0.9, and 0.8 with the crowd.
[Batches 2 ms apart](batches.md) cut the members' share. This entry is about the rest. **The aim was missed.** [A later one](the-tail-of-lag.md) took the huge heap out again.

A leaf wakes about 1,100 times a second for a frame of five reads, and takes 4,200 entries. Profiles of leaves, by `perf` on a slice of 24 nodes, gave these shares.

| Work | Before | After |
|---|---|---|
| The feed: decoding, the protocol's steps and ticks, and applying | 42% | 43% |
| The kernel's sleeping and waking, with Go's scheduler | 20% | 16% |
| Sending answers and receiving | 12% | 11% |
| Lookups, and decoding and encoding reads | 8% | 8% |
| The loop, the hand-over to a worker, and the connection's layers | 9% | 5% |
| The runtime's monitor | 5% | 4% |
| The log | 3% | 6% |

The machine was far busier for the second, so its leaves had larger batches, and its log made a new segment meanwhile. Use the table for what is large, and the next for what changed.

## What each change gains

Four builds took the nodes of one whole slice in turn, on a machine of 32 vCPUs that ran nothing else. Each figure is the median of 12 or 13 leaves in one run, in ms a second.

| Build | The slice | With the crowd |
|---|---|---|
| With the members' batches and the lookups without locks | 149 | 185 |
| Chores share the ticks, rows go straight into answers, and a follower fetches only what it touches | 138 | 176 |
| And the loop serves small frames itself, in two groups of leaves | 128, 130 | 173, 166 |

The changes of the second row were not timed apart. With the crowd the leaves have unequal loads, so that column is rough.

| Change | Gain by itself, on a very busy machine |
|---|---|
| The heap on huge pages | A leaf took 80 ms a second against 84, as the mean of two runs with the leaves swapped. Single leaves vary by more than that. |
| Chores share the ticks | An idle leaf took 9.5 ms a second against 16, and woke 98 times against 230. The builds ran minutes apart. Members took 14 to 19. |
| All of them, for Go reads of 16 KiB | 8.6 µs against 10.0 at `d6edce03` when pipelined, and 108 against 118 on thin connections |
| All of them, for small Go reads | 1.11 µs against 1.07 when pipelined, and 46 against 50 on thin connections. Larger frames have since gone straight to a worker, which was not timed. |

In the one quiet run beside Valkey 9.1, before the huge heap worked, the slice took 9.43 and 9.09 cores against 7.49 and 7.55. That is **1.2 to 1.26**, where it was 1.45.
A leaf took 117 to 121 ms against 98 to 100, and the members 1.4 to 1.5 cores against 0.68. Both runs were held, with a lag p99 of 3.0 and 2.5 ms against 1.4 and 1.3.

The runs with the crowd and with TLS were spoilt, since the host withheld six to eight of the 32 processors, and neither system held. With the crowd Cascade took 11.3 to 12.4 cores, with a lag p99 of 8 to 15 ms, and in one further run it fell far behind.
So there is no fair figure for the crowd, and nothing shows that its aims are met.

With 400 MB of data on nodes of `--memory 40MiB`, all of it in the page cache, a follower took 0.57, 0.57 and 0.49 cores for 10,000 reads a second. `d6edce03` took 0.44, 0.57 and 0.54, on the same busy machine.

## Reads without a lock

A lookup took the shard's lock and the stripe's, and copied the row twice. Now each has a sequence count, and the row goes from the ring into the reply.
The rings are outside Go's heap, so the race detector has nothing to report, and all else that a reader loads is atomic. On arm64 the last load of a count needs a fence, which is two instructions of assembly.
That code has been compiled for arm64, and not run there. A closed cache gives its pages back but stays mapped until it is collected, which removed one more lock.

The loop serves a small frame by itself only as far as that takes no wait, and a worker goes on with the same batch. Running all of a connection's code there was rejected, since writes, backlogs and the disk all block.
A leaf's read first takes the feed, so a stuck step could still hold the loop. Another goroutine then takes the watch over within 0.2 s.

## An idle node

It woke 230 times a second, though it gets only 35 frames and has 20 ticks. Each of Go's timers costs four wake-ups, and the Redis server's pulse alone had 20 a second. That cost is part of every busy leaf too.
Chores now name a span of time, and run with the next tick in it. Aligning Go's timers was the other option, but each would still have woken the monitor.

## Changes of GOMAXPROCS

Each stops the world, which has taken 280 ms on a full machine. There, and for 10 s after any change that took 5 ms, jobs and waits for the disk change nothing. Only the mean need of a whole second does.
Freezing the number outright would leave a new primary on one processor. Never lowering it would leave followers with spare processors, whose spinning costs most when the machine is full.

## One round for a sync set

A linearizable read of 86 shards cost eleven messages for each: two requests, two rounds, two answers, two echoes and three proofs. The rounds and answers are now one shared round, and one echo serves a frame.
These are medians of three alternating runs of `peers --case costs` on a very busy machine, in µs for a read.

| Connections with 32 in flight | The follower, before | After | The other nodes, before | After | Multiple of Valkey, before | After |
|---|---|---|---|---|---|---|
| 8 | 5.9 | 4.1 | 5.9 | 3.4 | 4.7 | 3.3 |
| 64 | 2.2 | 1.9 | 0.94 | 0.79 | 1.8 | 1.5 |

Thin and lone reads did not change beyond the noise. Requests and proofs are still one for each shard, and took about a fifth of the follower before.
One proof for all would need the shared list to hold busy shards too, and every node would then pay for each change of it. That was not built.

## What failed, and what is left

- **Applying later.** A leaf could note changed keys, serve them from the frames, and apply in larger batches. Only a fifth of the feed's cost is for each step, and the rest for each entry.
  An entry touches about 65 cache lines however large its batch is. With noting as a new cost, the estimate is 9% of a leaf, for a second way to show rows that the simulator does not run. It was not built.
  A filter of changed keys alone would not do: under Zipf 0.99 a read meets a changed key every 3 ms.
- A trial that took the feed only every 25 or 100 ms showed no gain. It proved little, since the leaves found their parent late and took a second feed from their standby.
- **One stream for a sync set** would remove the half of those lines that belong to the shard's protocol, so at most a fifth of a leaf. It changes every rule of the tree, and was not built.
- A standby's positions are a third of a leaf's messages, and about 2% of its time. Telling 16 busy shards at a time was built. Over six seeds of the simulator's failover on busy members, the write gap
  averaged 2.15 s with it and 2.10 s without, and on the test's own seed it rose above the limit of 2 s. The gain was not worth that doubt.
- Huge pages for the program's text gained nothing beyond the heap's, as [before](cold-caches.md).
- The first version of the huge heap never ran, since its test of the kernel passed an unaligned address. With the crowd it still seemed to gain 4%, which shows the noise.
- `&s.field` checks for nil by a load, so the first trimmed prefetches waited for the very memory that they were to fetch. That was 1.6% of a leaf.
- Thin Go clients could wait for a tick, as [Redis clients do](one-loop.md). That would save a fifth of their cost, and add a millisecond to reads and to measured lag.

Even with the whole feed for free, a leaf would take about 0.7 of Valkey's. The members take twice Valkey's, which is a tenth of the whole. So 0.9 needs the feed at about a quarter of its present cost.

## All of the changes together

These ran in turn on a quiet machine, each beside Valkey, with `peers --case slice --keys 100000 --duration 8s`. The host withheld processors in the first run of d6edce03.

| Build | Cores | Of Valkey's | Lag p99, ms | Read p99, ms | Write p99, ms |
|---|---|---|---|---|---|
| d6edce03 | 10.1, 11.6, 11.2 | 1.34, 1.58, 1.52 | 26, 2.8, 3.3 | 21, 2.4, 2.4 | 85, 5.9, 5.3 |
| 7a18e762 | 10.4, 9.9, 9.7 | 1.37, 1.33, 1.25 | 4.8, 3.5, 3.1 | 3.7, 3.0, 3.0 | 8.1, 7.0, 6.6 |

So the slice takes about a seventh fewer cores. **Lag did not fall, and reads' p99 rose by 0.6 ms,** which was not traced. The three busiest nodes take 1.6 cores against Valkey's 0.7, so most of the gap of 2.3 is still the followers'.

256 writers on three nodes seemed to have slowed, but had not. Eight builds took turns, and d6edce03 made 54,000, 59,000 and 70,000 writes a second against 75,000, 73,000 and 67,000 for the last.
