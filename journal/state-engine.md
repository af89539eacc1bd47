# Applying writes: a table in memory, not a Pebble batch for each

## Problem

Every one of 63 copies applies 4,200 writes/s under its protocol lock, and a node should use about 5% of a core in all.
So each microsecond a write is 0.4% of a core a node, and Apply must never wait for the disk.

## Options

- **Plain.** A Pebble batch for every Apply, with the WAL off and the row cache in front. Any batch may be the last one
  flushed, so each also carries the applied point and its receipts: three keys a write.
- **Table.** A hash table for each shard absorbs overwrites. A flush writes one sorted file and ingests it, so Pebble's
  memtable is never used. The point and the receipts are written once a flush.

The table was built first. Plain was built only as far as the benchmarks need (puts, receipts, gets and scans), with the
same keys, cache, options and memory. It is `internal/state/plain_test.go` in commit 61bb82b.

One million keys, 200-byte values, 86 shards, one entry a call, 256 MiB, no cgo, `GOMAXPROCS=2`. The table flushes as
often, counted in writes, as it would at 4,200 writes/s. Three runs each, side by side on a busy shared 32-vCPU AMD EPYC
VM. These are tight loops, so a node that wakes for a few entries will have colder caches.

| | Plain | Table |
|---|---|---|
| Process CPU a write, Zipf 0.99, 2M writes | 10.2, 11.0, 11.5 µs | 3.6, 3.6, 3.8 µs |
| Process CPU a write, Zipf 0.8 | 11.5, 12.3, 13.7 µs | 6.1, 6.4, 7.0 µs |
| Time inside Apply, both skews | 4.5-6.6 µs | 0.7-0.9 µs |
| Get, Zipf 0.99, after 300,000 to warm up | 2.4, 2.6, 2.9 µs | 2.6, 3.1, 3.3 µs |
| Newest 20 rows of a tag | 24, 25, 32 µs | 5.2, 6.5, 7.2 µs |
| Live Go heap after a flush | 66-67 MiB | 13-17 MiB |
| Allocated a write | 58-69 B | 480-940 B |

The table wins: a half to a third of the CPU, and about a seventh of the time under the lock. It also cannot stall in Apply, as
Pebble does when its memtables are full. It costs more garbage, since tables are not reused, and a get probes one more
structure.

Its scans are faster for a reason that plain cannot copy. The disk changes only at a flush, so the disk's part of a first
page is cached until then however often the tag is written, and is merged with the table's rows.

## Tuning that was tried

One run each of the table at Zipf 0.8, at the same time. Reads were noisy: two variants with the same read path scanned
in 9.2 and 10.1 µs.

| Variant | CPU a write | Get | Kept |
|---|---|---|---|
| No compression, 4 KiB blocks | 7.6 µs | 2.6 µs | |
| Plus a 128 KiB buffer under Pebble's file writes | 7.3 µs | 2.6 µs | no |
| Buffer, and compaction after 8 flushes instead of 4 | 6.6 µs | 3.9 µs | no |
| Buffer, and 16 KiB blocks | 7.0 µs | 3.1 µs | no |
| Buffer, and Pebble's fastest compression | 7.4 µs | 2.9 µs | the compression |

A wrong guess: `write` calls were 13% of a profile, at one for each block, but gathering them saved no more than the
noise. Compression was expected to cost CPU and showed none, so it stays on for the disk and page cache that it saves.

## Other choices

- **The table is not the row cache.** Keeping flushed tables as the cache would add a probe for each, and could evict
  only by age of write. A flush instead copies each distinct row into one ring cache, off the protocol lock. The ring is
  mapped outside the Go heap, so the collector does not let garbage grow to match it.
- **Idle.** Pebble's default compaction scheduler ticks every 100 ms. Its variant without the ticker is exported under a
  test name, and is enough because our concurrency never changes. A test process with an idle store of 86 shards used
  0.2 ms of CPU in 3 s and 3.6 MB of anonymous memory. After a million rows it had 228 MB.
- **Flushes and readers.** A flush yields every 256 rows. With two Ps, a reader that woke every millisecond was late by
  0.5 ms at p99 with no flush, and by 2.4 ms during flushes of 40,000 rows, which took 71 ms each (one run, busy machine).
- **Damage.** Pebble accepts a manifest with a bad tail, so a marker file names the last finished flush, and a store that
  holds less is damaged. Pebble's own size check at open gives an error that is not marked as corruption, so it is off and
  every file's checksums are verified instead. Pebble exits on a failed manifest write and panics on a failed folder sync
  in a marker move. Both now park that goroutine and tell the node.

## Compacting once and shipping the files

`BenchmarkShip` in `b45afb2` gives one store 270 s of the slice's writes on a million keys and compacts it. It then sends the resulting files over
loopback to a second store, which ingests them in place of its own. Three runs on two processors:

| | CPU for each copy | More bytes on each edge of the tree |
|---|---|---|
| Every copy compacts | 1.13, 1.87, 1.33 s | none |
| Files are shipped, both ends counted, without TLS | 0.13, 0.18, 0.18 s | 135 MB, or 40% of the stream |

Shipping would save about 0.3 of the slice's 4 to 8 cores. It was not taken further. The bytes grow with the depth of the tree of files, so with 86 GB a node they would be several times the
stream, on long links too. All copies of a node's shards would have to flush at the same positions, which sets them working at the same moment. And one node's bad file
would reach sixty copies with good checksums.
