# What 256 writers wait for

**Problem.** On one shard, 256 writers that each wait for an answer make 73,000 to 77,000 writes a second, while the three servers use only 2.5 cores. Valkey makes 46,000, and the aim is three times that.
A `ZADD` with a trim makes 24,000 to 32,000, a little less than Valkey, and the aim is twice Valkey's.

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
