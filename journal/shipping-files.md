# An empty copy takes whole files

**Problem.** A wiped follower rebuilt row by row. The donor merged and decompressed every row, and the receiver built and compressed it again. That took six times as long as Kvrocks.

| Option | Verdict |
|---|---|
| Copy all of the donor's files, as Kvrocks does | A file holds many shards, and a copy is the unit of every rule. |
| Ship the files of every level | Pebble takes in only files whose rows have one sequence number. |
| Cut files at the shard's ends with Pebble's `CopySpan` | It drops the tag filters, and keeps a few of the neighbours' rows. Not built. |
| **Ship the lowest level's files that lie within the shard, and the rest as changes** | Chosen. |

The changes overlap the files, so Pebble needs two steps. The first marks the shard as unfinished, and a start empties such a shard. That is why only an empty copy may do it, and only from level 2.
A range of an upper level travels as deletes of the rows that it hides, so there is no third step. Frames, resuming and pacing are those of [any snapshot](snapshots.md).

The donor reads past its page cache, and checks nothing. The receiver checks every row. If that fails it asks for rows, and the donor then finds its own damage.

## Measured

A follower of 2.5 GB in 16 shards, with all four nodes and the readers on three cores of a very busy machine. Files ran twice and rows once, in turn.

| | Files | Rows |
|---|---|---|
| Seconds | 12, 12 | 22 |
| GB sent | 2.0 | 3.0 |
| CPU seconds of the donors, with their readers | 12, 10 | 24 |
| CPU seconds of the receiver | 13, 15 | 23 |
| p99 of two donors' readers, which was 8 and 9 ms | 70 to 292 ms | 66 and 319 ms |

**Neither the disk's speed nor a p99 at most doubled was reached.** By the bytes, over a third still went as rows: those of upper levels, and of files that cross a shard's end. Shards of 1 GB have fewer of the latter.
The rebuild took all three cores, and nothing paces it but the donor's 200 MiB/s. The next steps are to end compactions' files at shards, and to pace a rebuild by [slack](pace-of-moves.md).

## The pace of a rebuild

A donor that has readers now sends a rebuild at twice its slack's pace, shared among its snapshots. Shards under 16 MiB and donors without readers are not paced, so a small cluster and a cold start are as quick as before.
The receiver has no pace of its own, since it cannot know a shard's size beforehand.

A follower of 1.1 GB was wiped while each of three members served 500 reads a second. The members shared one core, and the receiver had another. Each cell is the three members' p99 in the first six seconds, over their p99 just before. The runs alternated.

| Run | Unpaced | Paced |
|---|---|---|
| 1 | 8.1, 55, 5.4 | 1.2, 1.4, 1.5 |
| 2 | 8.3, 13, 1.5 | 1.0, 1.9, 1.9 |
| 3 | 8.5, 1.4, 7.3 | 1.2, 5.3, 5.1 |
| The highest p99 | 163 ms | 16 ms |
| Seconds to rebuild | 15, 12, 14 | 33, 36, 35 |

**Two runs of three kept within twice, and the third did not.** The paced runs also happened to start from a higher p99, of 2 to 13 ms against 2 to 5, which flatters them. The probe tolerates 2.5 ms, which is about all of a quiet p99.
The price is a rebuild that takes two and a half times as long. For 45 GB of files, that is from 6 to 48 minutes from one donor.
