# A full follower took the deletes and still did not get their space back

Status: open with hundreds of shards.

**Found by** the tester of [the fix for full followers](k25-full-follower-misses-deletes.md), of which it is what is left.

**How it shows.** Followers with emulated disks of 64 MiB got 90 MB in 16 or 86 shards, and all but 5 MB were then deleted. They installed every patch, and were still full and stale after 200 s in three runs of seven. Nothing is lost or wrong.

**Cause.** The disk filled before Pebble had compacted its level 0, which then held nearly all the data in files that span every shard. Any compaction takes all of those at once, so it must write all 5 MB of live rows, and 1 MB was free. The reserve allows only for a file or two of the lowest level.

**What was tried.** Cuts cannot help within level 0, since Pebble frees a file only once all of its parts are rewritten. So the follower was made to pause while the rewrite of its level 0 still fits,
and to go on after it. Each run is the test's case, with 40 s to become fresh and have room again.

| Version | Still stuck |
|---|---|
| Unchanged | 3 runs of 3 |
| The log's limit leaves room for level 0 and what is unflushed, and counts each new byte three times | 0 of 6 |
| The same, but only on a full disk, and not after a rewrite has failed | 1 of 12 |
| As the last, with each new byte counted twice, as it is today | 3 of 12 |

None was kept. The first would pause a follower for good if another program took the room for the rewrite. Its disk would be full but not exhausted, so it would ask for no patch and keep its children.
The others avoid that, and leave the bug. None counts a flush that Pebble takes in below level 0, which it does once the store has a second level. With the first, no follower whose data fitted went stale, in five runs.

**Fix.** A flush now ends a file at a 256th of the disk, which on a disk of 16 GiB or more changes nothing by default. Reclaiming cuts at those ends too, takes the stretches with deletes first, and goes in order of key.
A store with 48 MiB in level 0 and 2 MiB of room gave nothing back in a minute before, and now does so in half a second, in 27 runs of 27.
With the small files alone, one follower of three still stuck: reclaiming jumped about, and each file that it had rewritten in part took more room. In order of key, none of four did.

Those followers took most of the test's 40 s, since all shards tried a patch in one burst, and then rested for 16 s or more. The first rest is now drawn at random, and a try that frees space ends the other shards' rests.

| Version | Seconds from the last delete until all shards serve |
|---|---|
| Before | 19, 19, 17 |
| A success ends the rests | 18, 15, 16 |
| With the tries spread out too | 0.7, 1.1, 1.2, 1.8, 2.0, 3.3 |

None of those runs stuck. The last known way was that a rewrite [spent the room](reserve-spent-before-deletes.md) before the deletes came. With the reserve that covers it, none of 11 runs on three busy cores did.

**More shards.** Those runs had 16 shards. With 86, on two cores, the follower was still full and stale 40 s after the deletes in 2 runs of 11. The others served within 7 s.
In one of the two it had 0.75 MiB free, which is just what a patch must leave. In the other it had 1 MiB, which is what a compaction must leave, and 78 of its shards were stale. Their logs show nearly all patches failing within a second, for lack of room.

By the code, the reserve file grows only while the disk is not full, and is not made again once a compaction has asked for it. A follower goes on taking puts after that, so it lacks the reserve that a member has.
Rewrites that free nothing then take the disk down to their limit. A few patches take it down to theirs, which is lower, and so no compaction can give back what they have deleted.

One attempt took the failed patches for the cause, since each is followed by a rest of over a minute. It gave such a shard a random rest that a success could end. The follower then stuck in 4 runs of 12, each time at the patches' limit, so it was not kept.
A second counted the missing reserve in the limit at which the disk is exhausted, so that the feed paused sooner. It stuck in 4 runs of 21, again with under 1 MiB free, and was not kept either.

The stuck follower had several files of 4 MiB, so two more fixes were built. These runs were on three busy cores, and the follower started on its small disk. In some, the deletes waited 8 s, or left 25 MB.

| Version | Stuck with 86 shards | Longest of the other runs | Stuck with 256 shards |
|---|---|---|---|
| Unchanged | 4 runs of 20 | 13.3 s | 4 of 12 |
| Compactions too end a file at a 256th of the disk | 0 of 20 | 3.4 s | 2 of 24 |
| The same, and only a rewrite of deletes may take the last 3 MiB | 0 of 20 | 7.9 s | not run |
| As the last, and that rewrite may go down to the patches' limit | 0 of 6 | 0.9 s | 0 of 12 |

The small files were kept. They change nothing on a disk of 32 GiB or more, and a node reads the size of its disk for them only when it starts.
So few runs cannot show that the other two gain more. As built, they would on a large disk take 16 MiB from the reserve that [lets a rewrite finish](reserve-spent-before-deletes.md).

**What is left.** The two runs that stuck with small files did so in another way: the follower had taken more than its flush could write. One cause of that [is fixed](full-joiner-is-sent-its-backlog.md), but a joiner that its primary needs is still fed whatever its room.
With that fix, 1 run of 12 with 256 shards still stuck, and in the old way: patches had taken the room that a compaction needs.
Still to try: the table's last version in many more runs, with a reserve that is larger by the room that it keeps. Files that an earlier release has made stay large until they are rewritten.

**Tests.** `TestUncompactedFlushesGiveTheirSpaceBack`, `TestCompactionsMakeSmallFilesOnASmallDisk` and `TestAFullFollowerOfManyShardsGivesItsSpaceBack`.
`TestACompactionFitsWhereAPatchStops` is expected to fail. It shows only the two limits.
