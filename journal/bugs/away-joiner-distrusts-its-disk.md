# A joiner that was away distrusted its own disk

Status: fixed.

**Found by** reading, while tracing a new seed of `TestRandom`.

**How it showed.** A joiner's clock stepped before it heard that it was listed, and both other members then came back with damaged disks. The joiner drew a new boot, as rule S19 asks, and the shard waited for an accepted loss although that disk had every commit.

**Cause.** A restarted member that has been fed a commit which its disk lacked does not count as verified. It compares with the log that it last had as a member with no doubt. This one had never been such a member, so it took all that it had got since its start for fed.

**Fix.** A run also remembers where its log ended while it was no member and had no doubt. That counts once a config lists the same run. It must not count for an earlier run, whose disk may have gone back before this one was fed.

**A wrong guess.** The seed still failed after that fix. The node was thought to have got its commits after the step, and the simulator's operator was allowed to end the wait whenever the node itself said so.
The trace shows the last commit half a second before the step. The node had been fed it as a follower, and noted its log only when it asked for a sync, which a follower does not. It now does so in every step that changes the copy.
The operator now goes by the simulator's own record of the log at the absence, so that seed fails without this. Commits that do come after the step have [a page of their own](member-fed-after-an-absence.md).

**Tests.** `TestAJoinerThatWasAwayRecoversBesideTwoDamagedDisks` and `TestAFollowerThatWasAwayRecoversWithWhatItWasFedBefore`.
