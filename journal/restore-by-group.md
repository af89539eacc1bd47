# Backup and restore, group by group

**Problem.** One process read four shards at a time, whatever the cluster's size, so 4 TB would take six hours. A restore read its files one after another, and so fed one group at a time, with 2 MiB on its way.
Across regions that is 10 MB/s, or nearly five days. The aim is an hour: 24 MB/s for each of 48 groups, on every copy.

**Decision.** Groups run side by side, in one process or in one each. A restore's rows still go through the log, in the order of their stored keys. Every copy turns them into sorted files, which Pebble ingests into its lowest level.
So a node that dies in a restore is an ordinary failover, and no rule of the protocol changed.

A restore now counts its progress for each file. A run for one group takes no lock. It writes under those that `--begin` took, so the last `--resume` fences it like any earlier run.
Locks for each group were set aside, since the shards must open only when all are whole.

## Through the log, or shipping files

`BenchmarkGroup` restores one group of three nodes and 86 shards, backs it up, and compares the two. It then wipes a node, which takes the same data as whole files. That is what each copy would pay if a restore shipped files.
All processes shared two cores of a machine whose load average was 50 to 130. The figures for 150 MB are of three runs, from before the last change below. Those for 1.5 GB are of one run, after it.

| | MB/s, 150 MB | MB/s, 1.5 GB | CPU-s a GB on the busiest node, 150 MB | 1.5 GB |
|---|---|---|---|---|
| Backup | 41-57 | 79 | 8.3-8.4 | 3.3 |
| Restore through the log, three copies | 11-16 | 13 | 36-47 | 55 |
| Shipped files, one copy | 51-62 | 159 | 12-14 | 5.2 |

After that change, single runs of 150 MB restored at 14 MB/s, at 10 with a round trip of 70 ms, and at 6 into six nodes on the same two cores. The busiest node took 45, 56 and 55 CPU-seconds a GB.

Shipping is three to ten times cheaper for a node, and sends about half of the bytes. **A restore that ships files was not built.** It needs a way to put a state under a position that no log led to, on all members at once, with its own rules for a failover and an accepted loss in the middle.
The log's cost at 24 MB/s is 1.3 cores on the busiest node, in a cluster that serves nobody meanwhile. Two cores for everything could not show that rate itself, and 63 copies were not run.
There the limit is likely to be the network: a node with eight children would send 1.5 Gbit/s. If that is too much, shipping is the next step, and the format need not change for it.

## What each change gained

The command's CPU-seconds for a GB restored, in three alternating runs of 150 MB:

| | Runs |
|---|---|
| Side by side, and nothing else | 51, 47, 45 |
| The usual line is parsed without reflection | 33, 32, 30 |
| Also no index of a round's keys, and reused batches | 24, 21, 21 |

A binary format would save at most what is left of the parsing. Lines stay, since `zstd -dc` and older programs read them.

A node's cost grew with the data, from about 40 CPU-seconds a GB at 150 MB to 65 at 1.5 GB. Each flush was one file from the first shard's receipts to the last one's applied point, so it overlapped all before it.
`BenchmarkLoadInOrder` shows that in the state alone, with eight shards. These are single runs.

| | CPU-s a GB at 0.4 GB | At 4 GB | Rewrites at 4 GB |
|---|---|---|---|
| One file for each flush | 22 | 47 | 2.5 |
| A file for each shard's run of rows | 31 | It did not end in 150 s. | |
| That, and Pebble may split the file that lies around a run | 21 | 20 | 0.0004 |

Cutting the files was a loss by itself. A shard's first file holds its receipts and its applied point, which lie on both sides of every run.
Splitting is on only for a flush that has a run. With real nodes the busiest went from 65 to 55, in one run each, of which the first partly shared its cores with tests.

The first rule asked for strict order. With real nodes 6 of 48 tables failed it, five of them in one shard, probably the one that also takes the counts. It now allows one key in 16 to be out of place.

## The price

A restored node has 116 files a GB, where compactions left 64. A restore into fewer shards than the backup had mixes several files in each shard, and gains nothing. Neither do the elements of large collections.
A restore keeps up to 8 MiB on its way for each group, so a link that suddenly slows ends it sooner than it does an import.

## On two busy cores

This is one group of three nodes and 86 shards, with rows of 150 bytes. The nodes and the command shared two cores of a very busy 2.8 GHz Xeon VM, so the processor times say more than the rates.
The rates count keys and values, until every copy has them.

| One run each | MB/s | CPU-seconds a GB, in the command | On the busiest node |
|---|---|---|---|
| Backup of 150 MB | 48 | 20 | 6.9 |
| Backup of 1.5 GB | 79 | 16 | 3.3 |
| Restore of 150 MB | 14 | 21 | 45 |
| Restore of 1.5 GB | 13 | 20 | 55 |

[The manual](figures-of-features.md#backup-and-restore) has later runs on a quiet machine.
