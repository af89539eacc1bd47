# A log that is kept by time

## The problem

The log kept to 256 MiB. That lasts four minutes at 4,200 writes a second, and under one in a surge. A region that was cut off for longer fetched a snapshot of every shard over its long link, and an archive got a gap.

A larger budget alone would cost too much. The index takes 12 bytes of memory for each entry, and a start decodes all of it from the [summaries](log-summaries.md): 66 ms and 4.6 MB for 750,000 entries.
By those rates, 15 minutes at the peak would take 45 MB of memory and 23 MB of reading, and a surge several times that. A repair copies the whole log, and so needs as much free space.

## Options

| Option | Verdict |
|---|---|
| Raise the budget with the rate of writes | The costs above. Not built. |
| Keep the whole index, and load its old part after the start | The start is as quick, but the memory and the repair grow. Not built. |
| Use the summaries as the old part's index | A summary is decoded whole. Shards catch up at different paces, so each slice would decode another 24,000 entries. It also lists entries that were cut later. Not built. |
| **Retire a trimmed segment in place of removing it, and write a catalog with a block for each shard** | Chosen (`wal/retired.go` and `wal/catalog.go`). |

Retired segments lie before the first one that `head` names. So the stream's format, the start, the repair and the argument of S9 are all as they were, and any trouble with a retired file only shortens the log.
A catalog's rows name the points before and after their entries, and count only if they lead up to the log. That covers resets, and crashes in the middle of a trim, with no further record.
`6e8a7280` takes both kinds of file for leftovers, so going back cannot strand deleted data. It opened a log with 53 retired segments, read the rest, and left none of them.

A goroutine of its own removes them, since the keeper may be waiting for the very room that they take. A step never waits for a read of retired entries, where it gives others 50 ms.

## A start and the memory

`BenchmarkLongLog` has 86 shards and entries of about 300 bytes, and its files were in memory. These are the means of five starts.

| Log | To open | Until every catalog is read, beside the start | Read in all | Heap | To read one of the oldest entries |
|---|---|---|---|---|---|
| 0.26 GB, none of it retired | 66 ms | | 4.6 MB | 9.2 MB | 1.8 µs |
| 1.3 GB | 64 ms | 72 ms | 5.2 MB | 10.6 MB | 2.4 µs |
| 2.8 GB | 68 ms | 85 ms | 5.7 MB | 11.6 MB | 2.5 µs |

## A region that returns

`cascade bench --nodes 6 --regions 3 --shards 86 --wan deploy/regions.json --writes 4200 --reads 5000 --value-bytes 400 --keys 60000 --fault cut-region --faults 1 --fault-hold 170s` ran once for each build,
on four processors of a busy host with a shared disk. Two of the three followers are cut off, and miss more than 256 MiB.

| Build | Snapshots | Fresh after | Writes that failed | Write p99 before and on healing | The others' lag p99 before and on healing |
|---|---|---|---|---|---|
| Before | 172 | 10.4 s | 0 | 92 and 78 ms | 87 and 80 ms |
| With the long log | 0 | 18.3 s | **11,788** | 91 ms, and shed | 86 and 70 ms |
| And no throttle for those who return | 0 | 18.3 s | 0 | 75 and 88 ms | 71 and 86 ms |

I had expected the donor's steps to delay the writes, and they did not. The primary shed them on purpose: most followers lagged, which is [its sign of a flood](floods.md). A snapshot had hidden that,
since a frozen copy does not advance. The same could happen after any shorter cut of most followers. The first cure counted a follower that is back from an absence only once it had fallen 5 s further behind.

The excuse then ends for good, or a follower behind a narrow link could be held just where it stands. That follower still pays, since the throttle begins about 10 s later. In the simulator, with a load of twice its link's rate,
it had served again within a minute and now does not. With a load equal to that rate it does, which is the case that the test keeps.
These are the seconds until such a follower served again, after a cut of 8 s and under one seed.

| Load, as a share of the link's rate | 0.5 | 0.8 | 1 | 1.2 | 1.5 | 2 |
|---|---|---|---|---|---|---|
| Throttled at once | 6 | 15 | 20 | 24 | 33 | 51 |
| Excused until it loses ground | 5 | 49 | 45 | 71 | 82 | 110 |

That rule failed its own story under one seed of 25: at its link's rate a follower neither gains nor loses, so the throttle came very late. The excuse now lasts only while the follower applies the log at twice its rate, and so catches up within as long as it was away.
The story then passed 60 seeds, unchanged. At one and a half times the rate it failed one seed of 40. The region above caught up at about ten times the rate, and was not run again.

In the last run one write waited 547 ms during the cut, against 133 and 143 ms in the others. I did not find out whether that was the shared disk.

## The price

- With as little data as here, 24 MB, snapshots are quicker and send a fifth of the bytes. A follower with data takes the log whenever there is one. Only [an empty one](bugs/emptied-node-replays-the-whole-log.md) takes the cheaper.
- A move takes the longer log along, so that feeds can resume on the new nodes.
- Each 8 MiB of log costs one more small file and its syncs, but only on a node that writes 256 MiB within `--keep-log`.
- Each node takes its share of the free disk by itself. Dozens of nodes on one disk can take most of it between them, though they give it back before it counts as full.
- A segment's age is that of its file, so the time in which a whole cluster is stopped counts too.
