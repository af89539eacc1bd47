# Each follower goes on serving every shard

**Problem.** A client reads from one follower, so each of a region's ten followers caches the same hot rows of all 86 shards. If each took the reads of a fifth of them, its cache would cover five times the share.

**The trial** is the commit "bench: try dividing a region's reads by shard". Five followers with `--memory 112MiB` held 50,000 users in 20 shards, and served 15,000 Murmur reads a second from five busy clients.
Every 20 s the clients changed between one follower each, and the follower of each read's shard. All shared three busy cores, and the files were in the page cache. Each of 2.5 million answers was right.

| For each read, in three spans | One follower a client | By shard |
|---|---|---|
| Reads of a file, those of compactions included | 0.32, 0.45, 0.49 | 0.18, 0.27, 0.19 |
| The followers' CPU in µs | 52, 57, 61 | 54, 62, 62 |
| The clients' CPU in µs | 51, 43, 49 | 47, 52, 62 |

In the state alone, with data of 25 times the row cache, 29.0% of the reads need a file, and 13.5% by shard (`BenchmarkMurmurMisses`).

**It was not kept.** The misses do halve, but each stream is a fifth as thick, and a multi-get goes to five nodes. That cost more than the misses had. From the device a miss [costs about 25 µs more](direct-reads.md), so by
arithmetic it would save about 4 µs a read there, and come out level. Each node would also have five times the connections, and those are what makes [a crowd](bugs/k20-crowd-after-power-loss.md) slow to recover.

It would pay where the device's reads a second are the limit, and best in a gateway, whose streams are thick and few. Neither was measured.
