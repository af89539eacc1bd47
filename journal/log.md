# The log: a checksum on every sector

## The problem

Rule S9 lets one restarted member recover a shard if its disk is verified. So the log has to answer
one question exactly: could a synced record be missing? If a torn tail counts as damage, a cluster
that loses power never recovers by itself. If a flipped bit in the last synced batch counts as a
torn tail, a confirmed write is dropped without a word. With one checksum a record, both look alike:
the last record fails.

## Telling them apart

| Option | Cost | Verdict |
|---|---|---|
| A bad record is torn if it covers a sector of zeros | None | Values may hold 512 zeros, and a flip in such a record then passes. Not built. |
| Sync the batch, then sync a marker | Twice the latency, see below | Exact, and too slow. |
| A checksum on every sector, each written once over zeros | 1.6% of the space, and padding to a sector on each sync | Chosen. |

After a crash a sector is intact or blank. Anything else is damage. The first sector of each batch
is flagged, so a blank one before a later batch is damage too. Segments have their whole length from
the start, so truncation shows. A one-sector `head` file names the segments, so deletion shows. It
is also overwritten, without a sync, after every sync, which exposes an older copy of the last
segment. `internal/storage/wal/doc.go` says what that leaves undetected.

## The kind of file

`go test ./internal/storage/wal -bench FileLayouts -benchtime 3000x -count 3`: a 4 KiB write and its
fdatasync. A 32-core EPYC VM, ext4 on a virtual disk, shared with other work. Range of three runs.

| File | p50, µs | p99, µs |
|---|---|---|
| Growing | 346-444 | 680-1,069 |
| Sparse, at full length | 303-361 | 500-598 |
| Filled with zeros beforehand | 143-159 | 343-455 |
| Filled, with a second sync | 300-332 | 642-664 |

The first version of this benchmark wrote 512 bytes at a time, and showed sparse files nearly as
fast as filled ones (p50 140-150 against 129-145 µs). Seven writes in eight then land in a block that
is already allocated. Batches under load are larger than that.

Filling writes every byte twice, and only a node that somebody waits for gains from it. So the next
segment is filled, in the background, only if `Sync` was called since the last was added. In the
slice that is 3 nodes of 63. The price is that a follower which joins a sync set syncs into sparse
segments until it has used up those that it has.

## Built and removed: using old segments again

In `4dd9dd7` a full log renames its oldest file for the next segment, and a sector that is intact under its old number counts as blank. A profile had shown
4% of the slice's CPU in allocating the log's pages, and members would no longer write zeros first. Two clusters at the same moment, with full logs:

| | New files | Old files |
|---|---|---|
| The log's share of the CPU of 15 nodes, one profile | 4.5% | 4.3% |
| 256 writers on three nodes, thousand writes/s | 95, 123, 142 | 93, 123, 142 |
| Their p99, ms | 16.6, 9.4, 5.0 | 18.1, 9.2, 5.0 |

The allocation did not show in either profile. It had probably been a new VM touching its memory for the first time. I should have taken a second profile before
I changed a format.

## Other choices

- **Trimming** copies an old segment's needed entries forward one by one, as records that cut
  nothing. Writing the shard's tail again as ordinary entries would cut synced entries if power
  failed halfway. Copying happens only while at most half the log is needed. Otherwise it would go
  round in circles, so the log asks the state to flush and waits.
- **Repair** copies what it can prove into new segments, with the same records. Remembering known
  damage in place would hide new damage in the same stretch.
- **A commit record after a gap is not believed** for an entry before the gap. The gap may have held
  a cut, and the record would then commit the entry that was replaced.
- **Open writes the unsynced tail again** before it syncs it, because after a failed fsync the
  kernel may hold pages that are marked clean and are not on disk.
- **The index** has 12 bytes an entry and no pointers, about 10 MB for a full log of 300-byte entries.
- **Boots** are a ring of 64-byte slots with a checksum each, overwritten in place. A rename would
  change the inode that identifies the file, and would need free space.

## Figures

Same machine, two runs each, 86 shards, 300-byte entries.

| Benchmark | Result |
|---|---|
| `AppendAndSync`, one writer | p50 173-176 µs, p99 341-356 µs |
| `Append` with its commit, making the entry included | 1.1-1.8 µs |
| `CatchUp`, one shard in 86, from the page cache | 163-176 MB/s |
| `OpenFullLog`, 750,000 entries, from the page cache | 0.22-0.23 s |

## Do the tests have teeth?

The model test passed 6,000 random runs, with power loss between any two file operations, also
during recovery. Each of these breakages was then made on purpose.

| Breakage | Caught by |
|---|---|
| No fdatasync | `TestAgainstModel` and eight others |
| A segment is removed before its copies are synced | `TestAgainstModel` |
| An idle shard's base is not written again | `TestTrimmingKeepsIdleAndStuckShards`, `TestAgainstModel` |
| Torn remains are not blanked | `TestAnySubsetOfTheLastBatchIsATornTail` |
| Open does not sync | `TestOpenMakesWhatItFoundDurable` |
| Batches are not flagged; `head` is not updated | `TestDamagedFiles`, each |
| A commit is believed across a gap | `TestALostCutDoesNotCommitWhatItReplaced` |
