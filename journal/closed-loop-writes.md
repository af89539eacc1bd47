# Writers that wait for each answer

**Problem.** The aim is three times the best peer's durable writes, from 256 writers on three nodes, with half its p99. Cascade had
1.7 times on one shard and 1.3 on 86. It now has 2.7 and 2.1, and 0.7 of the p99. So the aim is missed.

Profiles were flat, and mostly showed waiting. What helped was a timeline of every frame, step and sync in all four processes.

## What was tried

`go -C peers run . --case writes`, with runs of 1.5 or 2 s, and 9 cores each for the servers and the generator. Other work shared
the disk, and runs of one build differ by a tenth or more. Figures are thousands of writes a second. Valkey made 65 to 85 meanwhile.
Each kept row includes those above it.

| Change | One shard | 86 shards | Kept |
|---|---|---|---|
| Before | 99, 124 | 82, 87 | |
| A batch waits while the last is synced; the pacer tests timing too | 126, 123 | 107, 126 | yes |
| A large batch is answered before it is applied; the benchmark's ledger takes no lock | 190, 195, 184, 192 | 144, 138, 125, 144 | yes |
| The log does not wait for a step; fewer allocations | 194, 208 | 149, 144 | yes |
| The client's writer yields before it packs a frame | 184, 197 | 136, 141 | no |
| Segments are not filled beforehand | 166, 167 | 143, 129 | no |
| The kept rows again, later | 177, 187, 193, 199 | 139, 139, 150, 139 | |
| Commit positions ride with the next batch (`8f27559`) | 175, 176, 177, 197 | 136, 130, 153, 145 | no |
| That, and indexes that double as they grow | 184, 191, 198, 212 | 136, 144, 133, 158 | no |

A timer slack of 1 µs and `GOGC=400` were also tried, on a busier disk, and could not be told from the noise.

**The pacer held the 86 shards' writers.** Their p50 was 3.3 ms, one gap. The rate before a trial can be low, as just after a start, and
a closed loop that keeps that rate passed for good. But such callers have all asked again early in the gap, while independent ones ask
evenly through it. The pacer now tests that too.

**Frames of one or two writes.** Each was a step with two system calls, although the disk was busy and nothing could commit sooner.
Those steps also kept the log's writer from the lock, once for 600 µs. Holding them costs a single writer nothing, since its
last sync has always ended. Eight writers went from 13.0 to 13.9 thousand writes a second, and 32 from 41 to 50, in one run each of
`cascade bench --nodes 3 --shards 86 --writers N`.

**Part of the gain is the benchmark's.** Its ledger took one lock for every put and every answer, and delivering an answer took 4 µs.
That changed together with the early answer, so their shares are not known. Valkey, with the same ledger, went from 65 and 68 to 79 and 74.

## What is left

On 86 shards the primary's lock is held three quarters of the time, about 4.4 µs for each write: 1.5 to apply it, 1 to evaluate and log
it, 1 to encode messages and answer, and 0.8 in sockets. A batch has about one write for each shard, so nothing is shared, and the steps
move between cores with cold caches. The next step would be to apply outside the lock. It was not built, because an entry's bytes
are only lent until its step ends.

A sync takes 190 µs at the median, but in one traced run 1 in 100 took a millisecond and 1 in 1,000 nearly four, on all three nodes alike
and at no fixed place in the log. Each such sync stops all 256 writers, which probably sets the p99. In runs without them it was 2.7 to 3.3 ms.
