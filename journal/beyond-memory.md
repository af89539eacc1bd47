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
