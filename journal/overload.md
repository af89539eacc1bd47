# Overload

Every queue had a bound from the start, and none had been filled on real processes. All figures are single runs of five
nodes on a machine that other work kept at a load average of 25 to 60.

## A crowd of readers caused a failover

`redis-benchmark -t get -c 1000 -P 1000` on the primary, with the cluster on two cores, made a secondary take over all 16
shards for silence. Go's scheduler has no priorities, so a ping waited behind every runnable connection.

| Attempt | Result |
|---|---|
| A semaphore around each connection's batch (4c87630) | Still a takeover. |
| Also one request for a proof per shard, not one per waiting read | None on 12 cores. Still one on a single core. |
| A turn yields while it holds its place, every 32 KiB; a window of reads takes more room | None on 1, 2 or 12 cores. |

I believed that the semaphore worked, and blamed the proofs. `GODEBUG=schedtrace` then showed a run queue of about 1,000.
A goroutine takes a place, finishes and frees it without ever being preempted, so the semaphore was never contended. With
the yield the queue was 0 to 120 in the same test. Requests of up to 512 bytes skip the line.

## A crowd of ordered pipelines

With all five nodes on one core, 1,000 connections got 63% (`SET`) and 65% (`GET`) of what 32 did. Part of that was the test.
Each connection repeated one pipeline, so the 32 rewrote 2,048 keys in memory while the crowd flushed and compacted 92,000.
Both now draw from the same keys. The peak is also sought at two sizes, since [ordered pipelines](pipeline-order.md) have one
write in flight each, and 32 of them do not fill the core.

The rest came from profiles. These are runs of 3 s with a simpler generator; rows marked * shared their core with other work.

| Change | 256 connections, `SET`s/s | 1,000 connections |
|---|---|---|
| Ordered pipelines as first written* | 17,100 | 13,100 |
| Replies wait 500 ms for their pipeline, not 20: a write for each had been 23% of the primary* | 13,900 | 12,100 |
| Connections that are runnable together share an entry* | 20,800 | 14,800 |
| No turn for a pipeline that waits after each command, without sharing | 33,800, 29,800 | 30,500, 4,900 |
| **Both** (`318213d`) | 57,100, 60,900 | 43,600, 50,400 |

The second row is lost in the noise. Sharing at first did little, and I blamed the scheduler. The cause was the turns above.
A connection took one for all the bytes in its buffer, ran a single command, and yielded with its place held. So four writes
got through for each pass of the scheduler, whatever the crowd.

Sharing waits for no timer and no earlier request. Keeping one request in flight for each shard would merge more, but adds up to a
round trip, which is long between regions; it was not built. The first writer only yields, so its batch is what was runnable:
2 writes with 32 connections, and 13 with 1,000.

The 4,900 was a second fault. The RESP layer drew random request ids, which a primary stores in 70 bytes, not 6. With an entry
for each write, they filled their share of a 256 MiB node in about 18 s, and nearly everything was then shed. They now count upward.

With `GET`s the crowd still got 68, 71 and 68%. Its connections had 16 KiB each for replies, so a pipeline took four writes from
a buffer that had left the processor's caches. Deep pipelines now borrow one of 64 larger buffers, newest first (`2a5662f`).

## A crowd of unordered pipelines

After `CS.ORDER SHARD` the crowd got 69, 69, 82, 87, 69 and 86% of the peak. Its small read buffers hold about 70 commands, so each shard's
goroutine carried four. Rates on the shared core varied too much to compare, so these are µs of CPU an answer, over all five nodes, in four runs of 8 s.

| Change | Peak | Crowd |
|---|---|---|
| None | 16.8 to 19.8 | 20.8 to 29.1 |
| Lanes join their pools with no goroutine; a small entry stays open 20 ms while connections wait for room | 13.1 to 15.3 | 17.5 to 20.1 |
| Instead, two entries in flight for a shard while connections wait for room | 13.0 to 14.0 | 16.1 to 17.7 |
| Also read buffers within their share; they had grown to twice that | 12.9 to 14.5 | 15.8 to 19.3 |

The last was kept, with two buffers sized once (`bfcb27f`). Two entries in flight at all times was a little cheaper still, but would add up to
a round trip between regions. Never shedding, buffers of 64 KiB and half the room each left the share about as it was.

The crowd became about a quarter cheaper, and so did the peak. Six more runs of 10 s, against 32 connections, kept 95, 80, 78, 86, 91 and 84%, so the share
is still short in some. What is left is at the primary, and most of it is the collector: near its limit on a node of 256 MiB, it took about 10% of the core, and 2% at the peak.

The test was also unfair. Its peak lasted a quarter as long and ended before its compactions, so even the followers spent a fifth less on a write. Both now last as long.

Later profiles of four clusters at once, 20 s for each load, gave a different picture. The crowd kept 96, 103, 89 and 91%. Its connections took 9% of the core against 5%, the
collector 6% against 5%, and 2% more was idle. That explains a loss of a tenth. But the share swings far more between runs than that, and no slow run has been caught in a profile.

| `SET`s after `CS.ORDER SHARD` | Share of the peak, % |
|---|---|
| 8 s, busy machine, all loads in turn | 86, 102, 62, 76, 31 |
| 8 s, busy machine, fewer loads before it | 62, 79, 76, 84, 90, 90, 96, 85, 80 |
| 30 s, busy machine | 104, 81, 69, 92, 97, 68 |
| 30 s, three clusters alone on the machine | 67, 97, 48 |

I was sure that the swings came from other work on the machine, and the last row refutes that. A slow run uses its whole core. One untested guess is that near its limit
the collector gives pages back and takes them again, and that this VM is [slow to find pages](inboxes.md#that-made-the-tail-worse). Windows that span several read buffers were
not built: by the profile they save 3%, and fewer connections would then have room, so more would be shed.

## A stall is not overload

In a rebuild, writes took up to half a second for a moment, probably because of the shared disk. A shard with about 160 writes a second then had 64 in flight,
which was the client's least limit, and 34 were shed. Adding 150 ms to every member's syncs for 2 s shed 211 and 132. A higher floor for all would lengthen every real
overload's queue by the same amount for each client and shard. The limit is now also at least a second of the load from before the queue (`f8f734c`), and the same stall sheds none.

## Pipelines took 1.4 GB

Each RESP connection had a bounded window, and nothing bounded their sum: 1,000 connections with 256 `SET`s each took the
primary to 1,446 MB. One room for the node's windows, read buffers that shrink with the number of connections, and a
limit for the collector bring that to 213-257 MB with a setting of 256 MiB. The collector's limit follows the live heap
upward, since a fixed one that is too low would spend half the processor on collections.

The state first got two thirds of the setting. At 128 MiB the process then had 157 MB, because the program and the log's
index do not shrink. Taking 85 MiB off first gave 123 MB, and raised the five nodes' cores from 2.2 to 3.0 on the Murmur
mix. The default went from 512 to 768 MiB, so that the state keeps the 512 that it had.

## Shed in the client, by time

A node sees only the front of its socket, and refusing a cached read costs what serving it does. So the client limits each
shard's calls to half a second of answers, once every answer in a window has queued. The first version took any 250 ms
without answers for an outage, and lifted the limit. A crowded node answers each client in bursts, so the queue stood at
several seconds.

| Five times the peak, 16 clients, one core | Writes answered, of the peak | Lag p99, mixed load |
|---|---|---|
| A gap lifts the limit (4c87630) | 83% | 745 ms |
| The limit lapses 3 s after the last standing queue | 116% | 169 ms |

The check takes no lock, so that refused callers do not hold up the answers.

## Request ids

A map entry for each write was about 45 bytes by calculation, with no bound, and never freed on a shard that fell idle.
Ids may not be forgotten early, so the choice was between a filter in memory with the ids on disk, and a denser form. The
filter puts a disk read inside a step, and was not built. A client's ids count upward, so runs of differences hold them
exactly in under 8 bytes (a test checks this), and a new id is ruled out by one comparison. Past half of a budget, writes
are paced. Refusing only when it is full would stop all writes for up to two minutes.

## The throttle did not engage

With 80 MB/s on one shard and followers whose fsyncs took 300 ms, the primary still took 19,300 of 20,000 writes/s, and both
followers fell off the log and needed snapshots. The child of a lagging follower gets no entries of that shard, advances on
the others, and counted as healthy. Now a lagging node's subtree lags with it: 5,100 writes/s, and no snapshot.

Reading the code gave three more changes. The quota applied to one shard at a time, which would not slow an even load. The
log's backlog was never consulted. And a follower whose disk was behind stopped every feed, not only the heavy one. A grace
of 256 KiB for each copy was too little for that: one write of the log's backlog lasted long enough to leave a neighbour
6.5 s stale. The copies now share 16 MiB.

## Eighteen seconds to recover from a hot shard

With 300 ms added to the followers' fsyncs, they were normal only 18 s after the burst. Throttling sooner was the obvious cure, but the
primary had taken only 130 MB. The log wrote those at 7 MB/s, because each segment of 8 MiB costs three syncs to add and one to fill, and
nothing counts as synced until the whole batch is. A batch now gets one segment of its own size, up to 64 MiB. The primary then took
at least half as much again during the burst, and all was normal after 2 and 1 s. A disk that lacks bandwidth, and is not only slow to sync,
still needs the time to write up to 80 MiB. That cannot be emulated here.

## Open

One early run of 4,000-byte writes on 12 busy cores replaced a secondary. Its reason was not kept, and later runs did not
repeat it. The likely cause is that the whole queue forms at whichever member is the bottleneck, which then looks slow.

A restart with 5 GB took 10 s with the files checked in turn. Eight are now checked at once; that was measured only at
1 GB (1.3 s) and 400 MB (0.55 s, from 1.0 s).
