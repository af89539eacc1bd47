# A check of the rebuilt write path

A tester who wrote none of the code checked the changes since `6e8a7280`: one engine, dropped replies, workers, unlogged writes, lifetimes without values, credits, and one claim for a cohort. **It found three bugs, and one gave wrong answers.** All three are fixed.

The promises at stake were these. A confirmed write is saved, applies once and is atomic, and a refused one never appears. A pipeline keeps its order. Every copy, backup and archive has the same rows. Reads are fresh and never go backwards, and a failover takes under 10 s.

## What it found

| Bug | Cause | Fix |
|---|---|---|
| After a new lifetime for a cold string of over 1 KiB, `APPEND` and `STRLEN` in a transaction gave `WRONGTYPE`, and a key that should have been gone was still there. One primary logged an entry that it could not parse, and stopped to repair its log. | The lookup for writes took a [bare row](lifetimes-without-values.md) for a whole one. The two had been written side by side, and the state's model did not read as writes do. | That lookup goes to a worker, and the model makes it too. |
| Large replies stopped all writes to a shard. Of 480 pipelined `GETDEL`s, three in four of them of 500 KB, only 120 succeeded. `6e8a7280` served all. | Workers began while there was room for replies, and all were logged. The debt then refused the writes that would have released them. | Such a write starts over once room is short. Alone, that served 425. |
| In the same test, nodes with `--memory 256MiB` went from about 120 to 210 MiB. | After small values, whole pipelines went to the primary with no look at their values. | The primary refuses a value of over 4 KiB there, and the command fetches it. All 480 succeed, in at most 134 MiB. |

The archive's test had once shown a write that was dated 1.9 s early. The vote on the time was the first suspect, but the test was wrong. The delete of an absent key now returns the position of an earlier entry. In eight runs such deletes seemed up to 668 ms early, and other writes at most 0.5 ms.

## What held

All runs were on seven cores of a busy machine.

| Check | Size |
|---|---|
| A recorder and a checker from outside the repository, through kills, pauses, cuts, lost disks and floods | 315,000 operations in five runs, two of them mixed with `6e8a7280`. No shard went over 2.2 s without a write. |
| Counters with request ids, read from every copy, under faults | 2,225 writes and 79,392 reads |
| Serial numbers appended by thousands of connections to overloaded primaries, through pauses and a kill | 3.3 million confirmed, and 130,000 refused |
| Random transactions and pipelines against Valkey at `--memory 128MiB`, through faults. Then every copy, a restart, a backup and an archive. | 115,000 commands and transactions in four runs after the first fix |
| Transactions on a full disk, and `APPEND` through `import --follow` and two failovers | The same as `6e8a7280`, and as the source |

The outside checker reported six pipelines out of order. Each was a `GETDEL` of an absent key, ahead of a put of that key in the same entry. It had not allowed for that, since such commands used to have entries of their own. It now allows a `GETDEL` to begin an entry.

## Left as it is

- A long write reads cold members one by one. With 10 ms for each read and no page cache, an `HSET` of 1,500 fields never ends in time, as in `6e8a7280`.
- Forty writers of `GETSET` on one key of 300 KB still have their values logged. They made 1,226 writes where `6e8a7280` made 727, in 200 MiB a node where it took 100.
- The seed in `TestRepeatedPausesOfSeveralMachinesShortenNoLife` no longer shows its bug if the fix is taken out. The two stories beside it do.

The check did not cover separate machines, disks that drop unsynced data, or Redis libraries.
