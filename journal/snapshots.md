# Snapshots: stream stored keys from a pinned iterator

## Problem

A new or wiped copy needs a whole shard, about 1 GB in production, at 100 MB/s or more. Writes go on meanwhile, memory
must stay flat, a broken connection should not start it over, and a crash must leave the old copy or the new one.

## Options

Only the first was built. The others were set aside by reasoning, not by measurement.

| Option | Verdict |
|---|---|
| Stream sorted keys; the receiver writes files and ingests them | Chosen. The last key received is the whole resume state, and the receiver checks every record. |
| Send Pebble's files | Less CPU, but a file holds parts of many shards and dead rows, and ties both ends to one Pebble format. It was [added later](shipping-files.md) for empty copies. |
| Apply rows through the normal write path | Not atomic, and a reader would see half a shard. |

## How it works

- The donor flushes the shard, so the disk alone holds one point, and opens an iterator. The plan was an
  eventually-file-only snapshot, since an excise breaks plain ones. An iterator pins its files just as well, and the
  model test installs over a shard while older snapshots of it stay open.
- The receiver does use such a snapshot, for the moment of the swap. Readers are pointed at it during the ingest and
  excise, so they neither wait for the disk nor mix new rows with an old position. Without it the concurrent reader test
  fails.
- Pebble may queue an ingest like a memtable, which is not durable with the WAL off. That path is disabled, and nothing is
  ever in the memtable. A test fails each file operation of an install in turn, then crashes, and checks what is left.
- Each frame's checksum is seeded with the previous one, starting from the request and its cursor. So a missing or repeated
  chunk is caught with no separate hash of the whole.
- The donor asks for its log to be held before the flush, because the flush is what would let it be trimmed.
- A busy donor refuses at once. A queue would hide from the receiver that another donor is free.

## Measured

A million rows of 211 bytes, disk to disk over loopback without TLS, both ends in one process with `GOMAXPROCS=2`, install
included, on a busy shared 32-vCPU AMD EPYC VM (`BenchmarkFetch`).

| | MB/s, three runs |
|---|---|
| Blocks not compressed, built with cgo | 205, 209, 231 |
| Blocks compressed, no cgo (as shipped) | 180, 181, 190 |

## The rebuild test that failed once in five

One 5 GB run at `f6ec196` failed a check, and its output was lost. Twelve runs of 400 MB and one of 5 GB passed. I first suspected the donor's
death, and killed each node in turn at various moments, with and without a restart: twelve more passes. Two real faults fit a run that
goes on to its end. Which of them it was cannot be known.

**A second snapshot.** With the child started 3 s before its wiped parent, it installed 27 snapshots for 16 shards; 1.5 s was not enough. It had
fetched from a member, and its parent's snapshots were then newer than its own. The members had the log between the two, but a follower asks no
member while a neighbour seems able to feed it. A parent that needs over 30 s for its shards should lead to the same, and 5 GB take 25 s.
A neighbour without the log no longer counts, and a snapshot waits for the candidates that were asked (`6fd8371`). The test now forces that order.

**Shed writes.** A later 5 GB run failed with 34 writes [shed by the client](overload.md#a-stall-is-not-overload).
