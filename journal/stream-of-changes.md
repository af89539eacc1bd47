# One stream of all changes

## The problem

A search index or a cache that wanted every change had to run a loop for each of 4,096 shards with the admin token, and keep their positions itself. After `TRIMMED` it had no way back but a backup.
A change had no time, and an expiry looked like a delete. The only way to another number of shards was a backup and a restore, with writes stopped for all of it.

## What was chosen

The archiver already followed every shard from outside. Its loop moved to `internal/net/feed`, and the archiver, `cascade changes`, the Go client and the import share it. The nodes got no new request and keep nothing for a reader.

**Polling, and not waiting requests.** A reader asks each shard for its position four times a second, with a plain read, and reads the log only if that has grown. A waiting `Follow` would answer sooner, but would wake the follower for every entry, and keep a sleeping leaf awake. That was not built or measured: polling met the target of a second with room to spare.
The price is one plain read for each shard and poll, which is 16,384 a second for 4,096 idle shards.

**An expiry is an entry without an outcome.** Every client's write has one, and a primary logs the ends of lifetimes in entries of their own. So no stored form changed, and old logs and archives tell the two apart as well.

**A crash within the present data.** A shard's rows come from a snapshot, which cannot be had again at the same position. Keys that were deleted between two attempts would stay in the consumer's copy.
The first idea was a line that says "drop this shard", which every consumer would have to implement with an index by shard. Instead the checkpoint notes the snapshot's position before its first row leaves. A later run gives the log from there to its own snapshot, and then all rows again. That costs one more sync of the checkpoint for each shard that has rows.
The rows wait in a temporary file, because a donor may fail midway, tells the position only at the end, and drops a slow reader.

**The checkpoint and a pipe.** Lines that are written are not yet read. A checkpoint that passed them would lose up to a pipe's worth when the reader dies. So it is saved only once the pipe is empty. What the reader holds in its own memory cannot be seen, and the manual says so.

**The archive is read for a whole group at once,** since a segment holds all of the group's shards. A binary search over the headers finds the first segment with news.

**The Go client gives no present data.** The reader of snapshots imports the storage engine, which the client must not. It takes the command's checkpoint instead.

## The live copy

Changes become ordinary writes, so the target needs no new request and no admin's token. Shipping raw effects would have covered every future type by itself, but would let a client write heads and elements that no command has checked.
Instead a change that cannot be repeated marks its key, and marked keys are copied again from a new snapshot of their shard. A test fails when a type or a field of a change is added without a case.

The same path mends a race that no margin could close. The target expires keys by its own clock, and the source may extend a life just before its end. A short string or a small collection then comes whole. For any other, the change begins with a check that the key is there.

## Measured

| Run | Result |
|---|---|
| `cascade verify` with 20 random faults in 60 s, while the stream was killed every 2 to 10 s | 61,985 lines, which went back 48 times. The copy equalled an export of 23,306 keys. |
| 16 shards into 256, under 2,000 writes a second and three kinds of load, with a node of each cluster killed, all on two cores | The lag was 0.1 to 0.4 s. The import ended 2.4 s after its interrupt, and both exports had the same 199,201 rows. |
| `cascade verify --scenario interrupted-move`, with the stream killed in the same way | 23,217 lines, with lists among them. The copy equalled an export of 9,339 keys. |
| 8 shards whose logs had been trimmed, with an encrypted archive | Without `--archive` the stream ended with its error. With it, the copy equalled an export. |
| A backlog of 852,710 changes of 200 bytes in 86 shards, with the stream and four nodes on the same two cores of a busy machine, three times | 503,000 to 574,000 changes a second. Each took 1.5 to 1.8 µs of the stream and 1.1 to 1.3 µs of the nodes. |

The figures of a live stream are in [the manual](figures-of-features.md#the-stream-of-changes). Its cost to the nodes was lost in their own variation: at the main job's mix, the six turns differed by -7% to +9%, and by +1% on average.
By the backlog's 1.2 µs a change, 4,200 changes a second are 0.3% of those nodes' 1.7 cores. In the run on a busy host, the load reached only 45,000 writes a second, and the lag at p99 was 0.33 s. No run had 4,096 shards.
