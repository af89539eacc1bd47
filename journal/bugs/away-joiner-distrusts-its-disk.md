# A joiner that was away distrusted its own disk

Status: fixed.

**Found by** reading, while tracing a new seed of `TestRandom`.

**How it showed.** A joiner's clock stepped before it heard that it was listed, and both other members then came back with damaged disks. The joiner drew a new boot, as rule S19 asks, and the shard waited for an accepted loss although that disk had every commit.

**Cause.** A restarted member that has been fed a commit which its disk lacked does not count as verified. It compares with the log that it last had as a member with no doubt. This one had never been such a member, so it took all that it had got since its start for fed.

**Fix.** A run also remembers where its log ended while it was no member and had no doubt. That counts once a config lists the same run. It must not count for an earlier run, whose disk may have gone back before this one was fed.

**What is left.** In that seed the node got the commits after its clock had stepped. It may then have been resumed from before them, so the wait is [the forced one](clock-step-and-one-death-strand-a-shard.md). The simulator's operator now ends it.

**Test.** `TestAJoinerThatWasAwayRecoversBesideTwoDamagedDisks`.
