# A change of the layout can take over a minute from about 400 MiB

Status: open.

Long runs of `faulty-move` showed it. At the default rate a minute copies 480 MiB. But when two groups merge, one copies the other's shards, and then the other's nodes copy nearly all shards again. That is about one and a half times the data.

Uniting the groups at once would copy each shard only to the nodes that lack it. It is [used for repairs](../repairs.md), but it has no pace and clients would read from empty copies, so it does not suit a planned change. A higher `--rate` helps where there are spare processors.

The rate now [follows each node's slack](../pace-of-moves.md), so this is left only where machines or disks are busy.

One more limit was reported with it, and stands. A doubling refused writes as overloaded while other programs saturated the disk. The `TRIMMED` after a move [is fixed](move-takes-short-log.md).

A paced union was not built. The minute is promised only for the sizes of the scenarios, and any pace has a size that misses it. At 8 MiB a second that would be 960 MiB even with no copy to spare.
So it would only move the limit, and it would rewrite the one part of the planner that every merge depends on.

`TestAMergeOfWhatAMinuteCopiesEndsInAMinute` shows the first, and is expected to fail.
