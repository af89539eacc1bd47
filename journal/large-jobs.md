# Large jobs and cold rows, outside the step

## Problem

A node runs its protocol in steps under one lock, and a step looked rows up wherever they were. With data in memory that was harmless. With a cold
device, one delete of 1,000 rows kept a primary silent for seconds, and it was deposed. Its successor got the repeat, and went the same way.

To reproduce that without 86 GB, the fault file got a rule that delays each random read of the state's files. The benchmarks are in
`internal/server/node/large_test.go`. The machine had 32 vCPUs and a load of 25 to 70, and each figure is one run. Trust the counts more than the times.
"Other" is the longest put and get of another client, and "epochs" counts changes of a sync set in 4 shards.

| Job, with 1 ms a read | Before | After |
|---|---|---|
| 100,000 cold keys expire | 28 s, 56 epochs, other 6.0 s | 7.5 s, none, 24 ms |
| A million expire in memory | 11 s, other 763 ms | 6.0 s, 76 ms |
| CPU for 4,200 writes a second with a lifetime, over that for plain ones | 1.53 | 0.97 |
| 20,000 conditional writes offered a second | 731 done a second, 89% failed | 19,983, none failed, p99 37 ms |
| One delete of 1,000 rows | 2.9 s, 20 epochs, other 1.5 s | 66 ms, none, 8 ms |
| 20 scans past a million deleted rows | 12.7 CPU-s, other 1.1 s | 0.8 CPU-s, 6 ms |
| 20,000 watchers, and 2,100 events for them | 594 events, 12,917 watches failed | All events, none failed |

With the real, shared device, and the files dropped from the page cache every 10 ms, conditional writes went from 2,382 to 18,548 a second.
That build read 128 at a time. It fell behind the offered rate, with a p99 of 393 ms.

## Writes

Only the last option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| A lookup in the step may say "not yet", and the protocol queues the write | A series, a repeat and a takeover would each need a rule for half-evaluated writes. |
| Fetch on the connection's goroutine | One cold write would stop that connection's reads, and a connection could have only one frame's reads in progress. |
| Fetch aside, and trust the row cache | It takes no value over 64 KiB, and no row that was read across a flush. Those would be read in the step again. |
| **Fetch aside, and hold the rows** | Chosen. The protocol does not change. |

A held row lies beneath the tables, so `Apply` need not know of it. It could only go stale when a table that overwrote it is retired, and that is where it is refreshed.
A lookup still falls back to the disk, so correctness rests on none of this. That happens if a row leaves memory between the check and the step, or
if held values would pass an eighth of the state's memory. Either way the row was in memory a moment before, or is in the page cache.

Order is kept for each connection and shard. One line for a whole connection would have put all of a forwarder's clients behind any cold write, and
two shards' logs have no order between them anyway. The price shows when the other client shares the connection and the shard: it waited 82 ms for the large delete.

Readers are added only while reads are slow. With rows in the page cache, 64 busy goroutines would only queue ahead of the steps.

## Expiry

The step read each due row twice: the state checked its index, and the primary checked again. The state's answer is exact, so the primary now looks only at its
own unapplied entries. A scout checks the index in the background. Its rows join the shard's list before they are checked, so that a flush can strike them out.
Voiding a whole batch at each flush would never finish on a slow device.

The limit was 1,000 keys a shard and tick, which is 86,000 in one step for a full node, and too slow for a single shard. It is now mostly a limit for the node.

## The expiry index

A flush checked two index rows for each write with a lifetime, and each check was a random read.

| Option | Why not |
|---|---|
| Delete the old index row with each write | A follower would have to read the old row, or the log would have to carry its time: a new format. |
| Check only index rows whose time has passed | A key that is renewed with a lifetime of a year would leave a row for every flush of that year. |
| Remove only those whose key the flushed table decides | It is free, and finds almost nothing when the data is much larger than a table. |
| **Check a large batch in order of key** | Chosen. Several checks share a block, and the kernel reads ahead. |

The batch belongs to the store, and not to each shard, since it must be large. It is checked a part at a time inside flushes, against the state that the flush
leaves, so no write can come between a check and its delete. In the test, lifetimes added 141,456 block reads to 80,000 writes, and now add 23,000. Memory bounds the batch: with the default, about 500,000 rows. For a shard of 1 GB that is two checks a block,
so the gain there is mostly that the reads are in order. That size was not measured.

## Scans

A page must reflect one position, and only an empty page ends a scan. So a scan can neither stop early nor walk a changing table in slices. Flushing the table
first would work, but a queue would then flush every few hundred deletes. Instead each node of a tag's treap says whether any row below it exists. The live rows
are gathered in one short hold of the lock. A table only gains nodes, so their count at that moment says later which keys it hid.

Pebble passes flushed deletes within one call, which cannot be interrupted. But it asks the scan's block filter about each block, so a scan that has used its
share refuses all further blocks, throws away what it read, and starts again outside its connection's line.

## Watchers

Each write woke every watcher of its shard, and each read the log in a step. The shard now keeps, for each watched tag, where it last changed. That outlives
a request, so the next one need not read what it missed. Holding idle requests for longer than 0.8 s would cut the remaining cost, but released clients take that for a slow node.

## Wrong guesses

- The million keys seemed never to expire, before or after. The benchmark's other client was writing under the tag that it waited to see empty.
- Doubling the checks for each block did not change the reads in the sweep's test. Memory was bounding the batch.

## Left

A step still reads the log for a child that catches up, and a page of receipts at a takeover. Both are bounded, and both can wait for the device.
