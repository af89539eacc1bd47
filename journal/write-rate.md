# What 256 writers wait for

**Problem.** On one shard, 256 writers that each wait for an answer make 73,000 to 77,000 writes a second, while the three servers use only 2.5 cores. Valkey makes 46,000, and the aim is three times that.
A `ZADD` with a trim makes 24,000 to 32,000, a little less than Valkey, and the aim is twice Valkey's.

Both aims are still missed. Sorted sets became cheaper, and puts and `HINCRBY` were not made faster.

## No single wait is the limit

Each row is three runs of 1.5 s of `peers`, on a quiet machine of 32 vCPUs, in thousands of writes a second. All rows have the first three changes of the next section. None was kept.

| Switch | Puts | `HINCRBY`, one key | `ZADD`, one set | `ZADD`, 200 sets |
|---|---|---|---|---|
| None | 67, 77, 76 | 73, 76, 76 | 35, 36, 38 | 27, 32, 31 |
| A: twelve entries or more are applied outside the engine's lock | 71, 77, 77 | 72, 80, 75 | 37, 39, 40 | 30, 34, 33 |
| G: no gap between batches | 70, 75, 78 | 78, 73, 77 | 34, 33, 40 | 30, 31, 34 |
| H: the log's writer never takes a step itself | 71, 74, 77 | | | |
| A and G | 74, 75, 77 | 80, 75, 79 | 39, 35, 37 | 31, 27, 32 |
| Those, and H | 76, 74, 75 | | | |
| A and G, and every batch waits for the last sync | 75, 76, 75 | | | |
| A and G, and a batch of 48 waits for no sync (64 for collections) | 76, 76, 76 | 76, 72, 74 | 37, 36, 40 | 32, 28, 32 |
| A and G, and `GOMAXPROCS=8` | 80, 79, 77 | | | |
| A and G, and `GOGC=400` | 76, 77, 74 | | | |
| The data on a tmpfs, in a later set where the disk made 74, 70 and 68 with tracing on | 76, 77, 81 | | | |
| The generator on 1, 2 and 4 cores, in that set | 56 to 68; 70 to 81; 74 to 77 | | | |

**I had expected A to gain a third.** It is in "state: let another goroutine finish an Apply under the shard's lock". The step locks the shard and hands the lock to a new goroutine, so readers
see what they did before, and no rule changes. Its small gain for sorted sets did not show beside G, so it was reverted.

A trace of 359 ms on that machine, with no switch, showed that no stage is full:

| Stage | Busy | µs a write |
|---|---|---|
| The primary's steps that take writes | 21% | 3.0 |
| Its steps that commit, answer and apply | 38% | 5.3 |
| Its log: a sync each millisecond, of 69 writes, in 0.42 ms | 49% | |
| A secondary's steps | 27% | 3.7 |
| The client's reader | 16% | 2.2 |

So the primary's lock allows about 120,000 a second there, which is under the aim even with a full pipeline. My guess for the rest is that a write passes about a dozen wake-ups in a row, and
waits at each stage for its whole batch. That was not confirmed, and does not explain why A gained nothing. [Timing single writes](write-stages.md) later showed that two fifths of their time was on the client's side.

## The cost of a `ZADD` with a trim

`BenchmarkCappedInbox` used to apply each entry at once, and so missed what a busy primary pays for its unapplied ones. It now keeps 128 to 256 of them.
These are µs a write over 300,000 writes, with the flushes and the benchmark's own parsing. Each pair ran once, side by side, on a very busy machine.

| Change | One inbox | 2,000 inboxes | Allocations, for 2,000 |
|---|---|---|---|
| A patch is a treap, in place of a library's B-tree, and has no map until its second collection | 33.3 to 28.8 | 48.7 to 43.4 | 52 to 40 |
| `Apply` goes down the trees of 32 effects side by side, before it changes any | 28.8 to 25.6 | 43.4 to 40.3 | 40 |
| Effects share allocations, and a trim copies only the rows that it takes from its stretch | 31.9 to 29.4 | 43.9 to 42.5 | 40 to 32, and 7.2 KB to 5.6 |

The first halved the time in `Patch.Apply`. The second took a third off `Store.Apply`, which every copy pays. The third's time is within the noise.
What is left is flat: no function has a tenth of an evaluation.

On real processes, these are the µs that all four servers took for a write, in alternating runs on four busy cores.

| | One set | 100 sets on 8 shards | The same, later |
|---|---|---|---|
| Before | 131, 124, 137 | 151, 142, 154 | 120, 122, 121, 141 |
| Those three changes | 103, 103, 115 | 145, 145, 162 | 122, 115, 109, 115 |
| And the trees are warmed for any two entries, not only for 8 KiB | | | 108, 108, 100, 110 |

One set's rate went from 18.9, 19.4 and 15.3 thousand to 24.3, 22.2 and 17.7. In the last column it went from 20.1, 19.4, 17.6 and 15.4 to 22.4, 19.2, 24.2 and 20.5.

"state: let a scan of elements go by their leads" spared a trim the keys of the nodes that it passes. Scans took 4.2% and 5.3% of a primary's time with it, and 4.6% and 4.5% without, so it was reverted.

## Reads

Nothing was changed for `HGETALL`. In a profile of a busy machine's follower at 6.0 µs a read, parsing and answering took 54%, and the command itself 12%. Sending replies took 11%,
the pings of rule R6 15%, and Go's scheduler 17%. So all but the answering already costs nearly what Valkey's whole read does. Answering a batch at a time, as `GET` does, might save a fifth.

## Strings, with collections and dated entries

On a quiet machine, 6aa15eee and 38e49e20 ran alternately. With 256 writers on one shard they made 84, 78 and 84 thousand puts a second, against 85, 70 and 79. On 86 shards they made 72, 61 and 72, against 71, 60 and 63.
The host was short of processors in the later build's second run. The ranges overlap, and do not rule out a loss of 5 to 10%.
