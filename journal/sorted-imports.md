# Why an import in key order stopped all writes

**Problem.** The flusher waited while level 0 had 24 sublevels, and Pebble compacts by the most files that overlap at one key. Under
ordinary load the two are equal, since each flush spans every shard. An export is in shard order, so each flush overlaps only the one
before it. Such a staircase gains a sublevel with every flush, and is nowhere more than a few files deep. Nothing ever compacted.

A test that flushes 72 such steps stopped at the 25th. With real processes it depends on where flushes end, since one that shares no shard
with the last starts a new staircase. At 99a3844, 256 MB into 128 shards with `--memory 32MiB` stopped in two runs of three. One run of
1.1 GB into 64 shards with the default memory got through. The scenario therefore feeds its input in small parts, for many more flushes.

| Option | Verdict |
|---|---|
| Wait on the overlap depth instead | Sublevels could reach Pebble's default of 500 files, and every iterator pays for each. |
| Wait only while a compaction runs | It never stops, but has the same cost. |
| Have Pebble also compact at 12 files in level 0 | **Chosen.** Each sublevel has a file, so whenever the flusher waits, Pebble has a reason to compact. Ordinary load compacts at 4 to 8, as before. |

The first two were not built. With the third, 1.1 GB took 14.9 s on three nodes, beside other work.

`status` said Healthy because it asked only whether a shard could commit. It now reports any disk that has been too far behind to take more for
3 s, whatever the cause. With the fix taken out again, it named the stalled node.
