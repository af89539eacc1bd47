# A shard that moved took its deleted values along

Status: fixed.

The tester of storage drained a shard's primary every 9 s, with `--erase-within 30s`. After 63 s a deleted value was on all six nodes, whose `cascade_erased_until_seconds` stood 46 s or more past the delete.

A new copy fetches the log before its snapshot, for change feeds. Purges age the log by its addresses, so those entries counted as new, and the next move handed them on again.

The receiver now writes only entries whose date lies within one period, which is a third of the setting. It records the oldest date, and holds the metric back until that stretch of the log has gone.

| Option | Oldest entry on a disk | Feeds reach back |
|---|---|---|
| Take one period, and change nothing else | 3 periods and the delays of two purges, which is past the promise | 1 period |
| Take only what the receiver's schedule allows | 2.5 periods | Half a period, which is less than promised |
| Purge early after a move | 2 periods | Other shards lose their log, and each move rewrites the state. |
| **Take one period, and also turn the log halfway between purges** | 2.5 periods | 1 period |

It costs one more flush and sealed segment in each period. After a move, a feed that is over a period behind gets `TRIMMED`. Entries have no date below feature level 3, so a cluster that is held there still takes them all.

A first test drained the primary again and again, as the tester had. It passed without the fix, so the test now looks at what a single move carries.

Tests: `TestDeletedDataOfEveryTypeIsErasedAndDoesNotMove`, `TestAMovedCopyTakesOnlyARecentPastAndReportsIt`, `TestTheLogIsAlsoDroppedHalfwayBetweenPurges` and `TestFetchPast`.
