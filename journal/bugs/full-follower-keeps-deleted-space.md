# A full follower can take the deletes and still not get their space back

Status: open.

**Found by** the tester of [the fix for full followers](k25-full-follower-misses-deletes.md), of which it is what is left.

**How it shows.** Followers with emulated disks of 64 MiB got 90 MB in 16 or 86 shards, and all but 5 MB were then deleted. They installed every patch, and were still full and stale after 200 s in three runs of seven. Nothing is lost or wrong.

**Cause.** The disk filled before Pebble had compacted its level 0, which then held nearly all the data in files that span every shard. Any compaction takes all of those at once, so it must write all 5 MB of live rows, and 1 MB was free. The reserve allows only for a file or two of the lowest level.

**What is left.** No fix was built. The cuts that let one file be rewritten at a time would have to work within level 0, where a file is freed only once all of its parts are. Or a follower would have to pause while the compaction of its level 0 still fits.

**Test.** `TestAFullFollowerOfManyShardsGivesItsSpaceBack` is expected to fail.
