# A group with ten times as much data as memory

**Question.** Does one group serve the Murmur mix from data ten times its memory, page cache included, through a kill and a rebuild? [State](figures-of-features.md#data-beyond-memory) has the commands.

## On one machine

The page cache could not be bounded here, so each node's files were evicted from it four times a second. That is harsher than a bound in that no block stays, and milder in that the kernel never has to reclaim memory.

Four nodes with `--memory 128MiB` held 750,000 users: 18.7 million rows, and 1,615 MiB of files each. Process and page cache together took 97 to 119 MiB at the median, and 132 at most.
They shared three cores with the control member and the generator, under TLS. The load was 5,000 reads and 500 writes a second, for four minutes, in one run.

| Time | Read p99 of each 10 s, in ms |
|---|---|
| Before the eviction began | 5.7, 4.7, 4.5 |
| Evicted | 23, 22, 21, 21 |
| The primary is killed, and starts again | 83, 34, 35, 23 |
| A secondary is wiped, and rebuilds in 109 s | 80, 34, 54, 89, 705, 63, 346, 57, 37, 42, 31, 20 |
| Afterwards | 20 |

All 1,330,673 answers were right, and no read or write failed. The longest gap in writes was 0.6 s.

The rebuild ran at its least pace throughout, and the median of those p99s still rose 2.6 times. The two peaks came in spans in which several shards were installed together. Their cause was not found then.
I suspected reads that wait on a copy which is catching up, but such a copy refuses after 50 ms.

The first trial of the script killed its node only after the load had ended, because it waited for a line that comes with the report. Its timeline showed no takeover, which should have told me.

## On separate machines

Four virtual machines of two cores each ran one node with `--memory 320MiB`, and a ballast took the rest of their memory. Each held 2.4 million users: 60 million rows, 9,295 MiB of keys and values, and 5,150 MiB of files.
Process and page cache together took 420 to 598 MiB at the median, and 615 at most. So the data was 15 to 22 times the memory, and the files 8.6 to 12 times. The load was 5,000 reads and 1,000 writes a second, for six minutes, in one run.

| Time | Read p99 of each 10 s, in ms |
|---|---|
| Before any fault | 7.8 to 14.5 |
| The primary is killed, and starts again | 12, 19, 16, 10, 10, 11 |
| A secondary is wiped, and rebuilds in about 85 s, at 60 MiB/s | 10, 64, 10, 11, 537, 234, 533, 19, 23 |
| Afterwards | 6.8 to 13.6 |

All 2,193,112 answers were right, and no read or write failed. The longest read took 0.67 s, and the longest gap in writes 0.62 s. The load was not held: reads had a median of 4.1 ms and a p99 of 15 ms.
The indexes wanted about nine times their share of the memory, by the usual ratio, so many misses will have read two blocks.

**The peaks of a rebuild came here too,** once the node had begun to serve its first shards. Before that, the donor's readers mostly kept their p99. So the aim of at most twice is missed, and I took the fault to lie with the receiver, which has no pace of its own and an empty cache. That was wrong.

One guess was tried. Reads of the shards that are still missing wait 50 ms each, and with 256 reads waiting, misses no longer leave their connection's line. The commit "node: try counting only the device's queue against the fetchers" separates the two.
With 135,000 users on one machine, the worst p99 of 4 s was 90 ms without it and 231 ms with it, in one run each. It was taken back.

## The peaks came from the client

Two of the three peaks were 537 and 533 ms, which is a timer's mark and not a queue's. The client's longest beat is 537 ms.

On one machine a rebuild took 4 s, and p99 stayed under 17 ms. With the donor's rate cut to 6 MiB/s in the build, it took about 80 s as on the real machines, and the peaks came: 438 ms in a first run, and 578 ms in one of the next three.

1. Reads to a node that has refused them for a second wait for a beat, and so do their hedges. Only an ordinary read that it served ended that. A review is no ordinary read, so it made the node the reader with that wait still in force.
   It takes one refusal that arrives before its hedge is answered, which is why slow members bring it on. A served review now ends the wait.
2. One served review won the reads back, whichever shards were still missing. Their reads then waited for a hedge, the client left, and a second later it came back.
   A node that has failed in the last 3 s must now serve 16 reviews in a row. They follow each other at once, and are charged to the budget for retries.

Four nodes with `--memory 128MiB` held 150,000 users, in 323 MiB of files each, which were evicted four times a second. They shared four cores with the generator, and a disk with other work.
The load was 5,000 reads and 500 writes a second, and the follower was wiped. The figures are read p99s of 2 s, in ms, in three runs of each build, in turn. Every answer was right.

| | Before | The first change alone, one run | Both |
|---|---|---|---|
| Median outside the rebuild | 3.9, 3.9, 3.6 | 3.5 | 3.9, 3.3, 3.8 |
| Median within it | 7.5, 6.7, 5.6 | 8.5 | 5.8, 4.5, 6.7 |
| Those of its 40 that passed 15 ms | 18, 13, 10 | 19 | 5, 2, 1 |
| The highest | 46, 578, 70 | 53 | 37, 32, 58 |

**The median now keeps within twice, and the highest does not.** The half-second peak came in only two of four runs before, so its test says more than its absence from four runs does. The separate machines were not run again.
Peaks of up to 42 ms also came after the rebuild had ended, so part of what is left is the shared machine. The rest may be a hedge that the follower serves while a member stalls, which still moves the reads at once. That was not confirmed.

Reviewing only with the shard that the node last refused was set aside on paper. The reads would still come back three or four times in a rebuild of 16 shards, and a thin client may never read that shard again.
The generator's lag probes add about 10,000 refused reads a second to the empty follower. Real clients would not, and they are in every figure here.
