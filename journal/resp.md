# Ordering a Redis pipeline without a round trip for each write

## The problem

A Redis client may send thousands of commands before it reads a reply, and expects each to see the ones
before it. The router gives no order to calls in flight together, because one may be retried at a new
primary while the next is not. Waiting for each write keeps the order, and gives one write per commit.

## Options

| Option | Order across retries | One key | Random keys, 8 shards |
|---|---|---|---|
| Send all at once | Lost | not built | not built |
| Sequence numbers that the primary enforces | Kept, but needs per-connection state in the log and in snapshots | not built | not built |
| One write in flight for each shard | Kept | 432 writes/s | 1,810 writes/s |
| The same, with neighbours merged into one entry | Kept | 12,403 writes/s | 11,511 writes/s |

Measured with `redis-benchmark -t incr -n 1600 -c 1 -P 32`, once each, against the tests' in-memory cluster
with 2 ms added to every write. The third row is the present code with `mergeable` returning 1 for writes.

Merging won. It is exact because a write's ops apply in order and each has its own result. If an `INCR`
meets text, the entry writes nothing and names the op, and the commands before it go again without it.

`CS.` writes are not merged. Two writes to a key in one entry would show the same version, so `IFVERSION`
with the first one's position would pass although the value is the second's. An entry also has only one id.

They later came to share a round trip [in another way](operations.md), and pipelines to
[keep their order across shards](pipeline-order.md).

## A write that ends UNKNOWN

It can still commit, after the connection's next write. Sending it again would settle it, but would make it
land arbitrarily late, and twice once its id is forgotten. So before the connection's next write to that shard
the server sends the same id with a condition that cannot hold. The primary either knows the id or logs the
failure under it. A caller's own `ID` is left alone, since the caller's repeat would then get a false `CONFLICT`.

## Old values

The write path returns integers only, so that receipts stay small. `GETSET` and reads inside `MULTI` therefore
read, rehearse the ops with the primary's own evaluator, and write under version checks. The first plan was
to read at age 0. That is needless: the check rejects an old read, and the conflict's position enters the
session and binds the next one. So the usual case costs a local read and one write, and no round.
That made one transaction for each round trip on a hot key, and [one engine](one-engine.md) has replaced it.

## A client that writes before it reads

A loop that blocks in its write deadlocks with a client that is still sending, once both sockets are full.
Buffering replies, as Redis does, lets a 20-byte `GET` claim a megabyte. Instead a write that has stalled
starts a goroutine that buffers commands, so memory follows the bytes received.

## Errors and timeouts

go-redis 9.24 (`error.go`, `options.go`) resends after `LOADING`, `READONLY`, `MASTERDOWN`, `CLUSTERDOWN`,
`TRYAGAIN`, `NOREPLICAS`, a closed connection, and its own read timeout of 5 s. So none of those words is used, a
node gives up after 4.5 s, and a node that is stopping answers every command that it has read. `CROSSSLOT` is not
used either: the limit is a shard and not a slot, and the first words are a fixed list.

## The cost of a GET

Both servers pinned to one core of a shared AMD EPYC (load average about 10), 10,000 keys of 100 bytes,
`redis-benchmark -t get -r 10000 -n 2000000 -c 8 -P 32`, five alternating runs:

| | Median reads/s | Range |
|---|---|---|
| This layer over the tests' in-memory map | 700,000 | 571,000 to 969,000 |
| Valkey 9.1.0 | 992,000 | 781,000 to 1,040,000 |

In a profile, system calls took 40%, the map 27% and copying values 15%. Parsing, dispatch and the session took
about a tenth. One surprise: `Request.Check` hashed each key a second time, and the CRC was 41% of
`BenchmarkBatchOf32Gets`. `GET` now checks only the key's size, and the batch went from 7.6 to 5.9 µs.

The same runs against a follower of a five-node `cascade dev`, pinned after it started, while other work raised the
load average to about 98: a median of 595,000 reads/s (527,000 to 639,000) against Valkey's 730,000 (590,000 to
977,000). One connection to that follower made 464 `SET`s a second unpipelined, and with 32 in flight 18,600 `INCR`s
on one key or 8,300 on random keys of 16 shards.

## Overlapping the lookups

With a million keys, on an otherwise idle core, `go -C peers run . --case reads` gave 1.35, 1.32 and 1.27 million reads/s against
Valkey's 1.55, 1.61 and 1.57. I expected the parser and the command table to be the gap. They were 4% of the profile, and two
cache misses in each lookup were 26%. The Go protocol already fetched a frame's rows side by side, and RESP answered each
command as it parsed it. It now parses up to 32 neighbouring `GET`s first (`1477516`). With the shared reply buffers too, that
gave 1.96, 2.12 and 1.94 million against 1.54, 1.37 and 1.36. Half of what is left is the kernel.
