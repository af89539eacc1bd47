# Where the slice's cores go

**Problem.** The baseline took 16 to 18 cores for the slice and did not hold the load. The aim is half of Valkey's, which is
about 4 to 5 on the same machine. It was not reached. `docs/performance.md` has today's figures.

I had estimated 90 ms of CPU a second for a follower, from the costs of the parts in tight loops. The first profile showed 250.
A follower sleeps between frames, so it runs with cold caches, in a VM where a miss and a wake-up are both dear. One append
to a per-shard buffer took about 1 µs, and one send to a sleeping child about 35 µs.

## What was tried

Unless noted: two runs each of `cascade bench --slice --keys 200000 --duration 12s`, at `f3275cf` with one thing changed, on
20 vCPUs of an EPYC VM whose other 12 were busy. The three runs of the default differ by 0.3 cores and 1.4 ms of lag p99, so
smaller differences mean nothing.

| Change | Server cores | Lag p99, ms | Read p99, ms | Kept |
|---|---|---|---|---|
| Default | 8.5, 8.6, 8.3 | 2.3, 3.7, 3.0 | 2.1, 3.1, 2.8 | |
| No [gathering](gathering.md) at the primary | 10.7, 10.0 | 5.6, 6.8 | 3.9, 5.9 | no |
| `GOMAXPROCS` left alone, as in `8e3b7cc` | 9.0, 9.5 | 3.0, 2.8 | 2.4, 2.4 | no |
| At least two processors | 9.4, 8.9 | 3.3, 2.9 | 2.7, 2.3 | no |
| No warming of a batch's keys, as before `1fdf7c2` | 9.5, 8.5 | 3.5, 2.4 | 2.9, 2.1 | no |
| Clients send a frame each 2 ms, not 0.9 | 7.8, 7.0 | 2.1, 1.8 | 3.0, 2.8 | no |
| Fan-out 4 | 9.0, 8.7 | 3.0, 2.5 | 2.5, 2.1 | no |
| Fan-out 16 | 8.9, 8.7 | 3.7, 2.7 | 2.7, 2.1 | no |
| Three sync sets, not one | 10.3, 11.0 | 6.4, 3.5 | 9.5, 3.3 | no |

**Processors.** With a spare processor, Go wakes a second thread at every wake-up to look for more work. On a quiet machine
at the baseline, one run each, fixing `GOMAXPROCS` at 1 took 13.1 cores and at 2 took 14.8. But at 1, lag p99 doubled, from 5.5 to
11.1 ms, since a compaction then holds the only processor for 10 ms at a time. So package `threads` keeps one, adds one for each
flush or compaction, and adds more when the measured load needs them.

**Compactions.** Sixty copies get the same writes, so they compacted together. After a preload that took all 32 cores, and read
p99 was 0.5 to 1.1 s. Each copy now draws its own threshold, and a compaction that is keeping up rests three quarters of the time.
A lower thread priority was not tried, because a starved thread that holds a lock, or is asked to stop for the collector, would
stall the readers. The benchmark also waits for the preload's work to end, and the test VM's memory is touched first. These
three changed together, and read p99 fell to 1.9 ms.

**The cache.** With 256 MiB, a million rows did not fit, and misses were 16% of a follower's profile. Their disk reads also woke
the runtime's monitor thread, another 8%. The state's default share is now 512 MiB, which holds them. That is a setting and not
a better design: Valkey keeps the same data in 304 MB.

**Warming.** Walking the lookups of a frame's keys side by side overlaps their misses. The table above cannot separate it from noise.
Two 11-node clusters run at the same moment, with and without, took 2.19 and 2.32 cores.

**A longer wait in the client** saves the most, a core, but a read's p99 should stay under 2 ms, and Valkey would gain as much.

**Closed-loop writers.** 256 of them reached only 37,000 writes/s, with the servers mostly idle. Each answer prompted a write
that woke the connection's writer and left alone. Holding those until the batch of answers is delivered gave 55,000 on 86
shards and 86,000 on one. [Later work](closed-loop-writes.md) went on from there.

## What is left

After the work on [cache misses](cold-caches.md) and [hops](hops.md), the whole slice on 100,000 keys took 6.8 cores in one profile, alone on a
32-vCPU EPYC VM, at the change that became `e86b5d3`. Shares are of the servers' time, and rounded.

| Share | Work |
|---|---|
| 19% | Going to sleep and waking. Two thirds of that is the kernel's. |
| 14% | Sending answers to reads |
| 14% | Reading sockets, for reads and for the tree |
| 23% | Decoding, checking, logging and applying entries |
| 5% | Sending them on |
| 11% | Decoding reads, and their lookups |
| 7% | Writing and syncing the log |
| 3% | The runtime's monitor thread |

A follower wakes about 1,100 times a second for reads, and Valkey does the same. Waking, reading the frame and sending the answer come to about 40% of
our cores, or 2.7, before any key is looked up. Half of Valkey's is 3.8. That would leave about one core for 265,000 applied entries and 315,000
lookups a second, and for three members that take 0.75 by themselves. So I do not expect the aim to be reached at this rate of frames. The cost of more load shows
the same thing: a quarter of the slice takes 4.5 cores, one takes 6.1, and three take 9.9.

With a million keys, flushes and compactions decide the tail and the peak. In eight runs of 5 s in a row on ten followers, the two that met the first compaction
after the bulk load took 1.52 and 1.70 cores, and the three before them 1.11 to 1.18. On the Murmur mix, reads that miss the row cache are 16% of a node,
since each opens every level of the tree of files.

Later work found that [a sync kept the only processor](background-work.md), which had set the tail and the peak.

## One reader loop

`internal/link/loops` in `f53dcbf` runs 60 servers that do nothing but answer 1,100 small frames a second each, and a 25 ms tick. Three runs on 14 vCPUs:

| Waiting for a frame | Cores |
|---|---|
| **A goroutine for each connection** | 1.46, 1.40, 1.49 |
| One `epoll` loop, with ordinary system calls | 5.29, 5.11, 5.40 |
| One `epoll` loop that never tells the scheduler, on a processor of its own | 1.41, 1.48, 1.57 |

I had expected 5% from a loop. The ordinary one is probably slow because the runtime's monitor takes its processor back at every wait. The table also gives the floor: on that machine the whole slice took 3.8 cores,
and Valkey 4.7. Half of Valkey's leaves 0.9 cores for everything but the frames of reads.

Not tried: separate rings for rows and for pages, so that a page of 3 KB does not push out twenty rows. In a minute of the mix most misses are of pages that the
node has never read, so more room would not help there.

## A saturated follower

The aim is twice Valkey's reads on one core, with 32 in flight on a connection. Cascade has 1.25 to 1.35 times. One profile of `go -C peers run . --case reads`, through the Go client's protocol:

| Share | Work |
|---|---|
| 35% | Sending a frame of answers, nearly all in the kernel, which on loopback also delivers it and wakes the client |
| 10% | Reading a frame |
| 12% | Waiting for memory, with the misses of a frame's keys overlapped |
| 16% | The lookups themselves |
| 13% | Decoding and checking requests |
| 14% | Encoding answers, the read rule, and the rest |

Valkey pays the first three too. To reach twice its rate, the last three would have to shrink to a quarter. The lead already came from [overlapping the misses](cold-caches.md),
which took it from 0.73. A faster coder of numbers could give about 5%, and was not built.
