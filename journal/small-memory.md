# Data beyond memory, and idle nodes

**Problem.** A node must serve data five times its memory, page cache included, with read p99 under 10 ms. The only
figure, 3.3 ms, had been taken with all the data in the page cache, and the node had peaked 11% over its setting.

**Method.** `cascade bench --nodes 4 --shards 86 --memory 256MiB --workload murmur --keys 360000 --writes 4200 --reads 5250
--duration 25s`: 1.4 GB of data, 0.8 GB on disk, and one follower with a slice node's load. No cgroup was used. A script added
each node's resident size to the cached pages of its files, a few dozen times a second, and when the sum passed 256 MiB it
dropped all those pages. That is harsher than the kernel's eviction, but the sum overshoots by up to 10 MiB between looks, and
the executable is never evicted. The 14 cores and the disk were shared with other work, at a load average of 15 to 65.

## Reads

The follower read 2,300 blocks a second from the device, one at a time, on the goroutine of its one connection. A multi-get's
misses therefore added up, and every hit behind them waited too.

| Misses | Read p99, ms | Server cores |
|---|---|---|
| In line | 16.4, 38.8 | 1.30, 1.43 |
| **Aside, eight at a time, while the device is being read** | 2.8, 4.6, 6.4, 6.4 | 1.09, 1.35, 1.32, 1.44 |

A miss that the page cache can serve stays in line, since a goroutine and a frame of its own would cost more than the read.
Overlapping only the misses of one frame was not built: a frame holds about five reads, so it would mostly overlap nothing.

With a tenth of the data (`--keys 36000`) the same load took 1.01, 1.04 and 0.90 cores. So the cost of an operation grows by a third.

Still in line: the reads of a Redis connection, and a primary's lookups for increments and conditions, which hold up its other
writes. Write p99 was 6.6 to 17.5 ms in these runs.

## The peak

I expected garbage, and was going to tighten the collector. A heap profile showed live tables instead: in the bulk load one
secondary held 142 MiB of them, with a share of 48, and reached 331 MiB. It did report its backlog, but as if its followers
were late, and that quota falls by only a quarter every 250 ms. An acknowledgement now carries the fact, and the primary goes
to the least quota at once. The highest peak of four runs was then 247 MiB. Of three before, it was 238, 283 and 331.

Delaying the acknowledgement itself needs no flag, but the primary would then evict the secondary as slow. Not built.

## An idle node

Of its 41 MB, 31 were pages of the executable: 366 packages initialise themselves, and the kernel maps the neighbours of each
page that is touched.

| Change | Resident, MB |
|---|---|
| None | 41 to 48 |
| Unmap those pages once, after the start | 18 to 26, but 29 to 31 after the first idle collection |
| **And again after each collection while idle** | means of 19 to 22 over five minutes, and 28 at most |
| A second executable, without the control store | Not built. One file is easier to deploy. |

This frees less than the figure suggests. The pages stay in the page cache, shared by all nodes on the machine, until the
kernel wants them. What changed is that the resident size now counts what the node uses. Its own memory is 10 to 12 MB, as before.

## The C heap

Nodes of 768 MiB (805 MB) had reached 856 to 901 MB in rebuilds. `go build` and `go test` turn cgo on where there is a C compiler, and Pebble
then takes its blocks from `malloc`. The collector's limit assumed that they were on the Go heap. A bulk load alone took nodes to 799 MB with the
C heap nearly empty, so a full block cache of 64 MiB explains the excess. I did not see the 901 again.

glibc also keeps freed blocks in an arena for each thread. `/proc/PID/smaps` showed C heaps of 215 and 280 MiB, and two far larger ones that
I do not trust, since the node's own figure never confirmed them. With one arena it was 82 to 84 MiB. The limit now leaves room for 96 (`4ea2e35`),
and the rebuild test checks every node throughout: 575, 771, 701 and 701 MB at most. Forbidding cgo would break plain `go build` and the race detector.

Reading the throttle showed another hole. A backlogged secondary's quota let one write through in each window, whatever its size. What a
shard overdraws is now carried forward.

## The log's backlog

`TestHotShardWithSlowFollowers` had crept from 239 to 285 MB up to 260 to 310, on nodes of 256 MiB (268 MB). I suspected pooled buffers and the state's indexes.
Heap profiles of the two largest nodes showed 70 MB in the log's buffers, and under 11 MB in anything else. The log let 64 MiB wait for a slow disk, whatever the setting.
It now gets an eighth of the setting, from 32 to 64 MiB, so nodes of 512 MiB and more are unchanged. Three alternating runs on six processors of a busy machine:

| Backlog | Peak, MB | Longest lag of the other shards, ms | Writes/s | Normal again after, s |
|---|---|---|---|---|
| 64 MiB | 277, 281, 271 | 484, 422, 600 | 5,563, 5,122, 6,048 | 1, 5, 2 |
| **32 MiB** | 246, 251, 261 | 125, 139, 171 | 4,074, 3,987, 4,284 | 10, 11, 10 |

The price is in the last two columns: a disk whose fsyncs take 300 ms gets half as much done with each. Which change had raised the peak was not found.
The log's summaries may have, since their fsyncs hold up the goroutine that prepares segments.
