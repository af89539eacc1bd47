# A group with ten times as much data as memory

**Question.** Does one group serve the Murmur mix from data ten times its memory, page cache included, through a kill and a rebuild? [State](../docs/state.md#data-beyond-memory) has the commands.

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

The rebuild ran at its least pace throughout, and the median of those p99s still rose 2.6 times. The two peaks came in spans in which several shards were installed together. Their cause was not found.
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

**The peaks of a rebuild came here too,** once the node had begun to serve its first shards. Before that, the donor's readers mostly kept their p99. So the aim of at most twice is missed, and the fault seems to lie with the receiver, which has no pace of its own and an empty cache.

One guess was tried. Reads of the shards that are still missing wait 50 ms each, and with 256 reads waiting, misses no longer leave their connection's line. The commit "node: try counting only the device's queue against the fetchers" separates the two.
With 135,000 users on one machine, the worst p99 of 4 s was 90 ms without it and 231 ms with it, in one run each. It was taken back. The next things to try are a pace on the receiver, and more than eight fetchers.
