# A hot shard makes a follower that lacks processor time refuse its neighbours' reads

Status: open.

**Found by** the project's test of a hot shard, on a machine that was busy with other work.

**How it shows.** `TestHotShardWithSlowFollowers` failed this way in five runs of twelve when four clusters shared four processors, and in one of 19 when three shared eight. It never did with eight to itself.
A follower refused a few reads of other shards as `BEHIND`. No answer was wrong, and a Go client asks another node.

**Cause.** A follower whose disk is behind pauses only the hot shard. One that lacks processor time falls behind on its whole feed. The primary slows the hot shard only once most followers lag by 1 s, and a read waits 0.8 s.

**What was tried.** Counting a follower as lagging from 0.4 s did not help where one of two was starved, since that is not most of them. A follower that is late on its feed now [pauses its heaviest shard](../floods.md#one-flooded-shard), as it does for its disk.

**Test.** `TestHotShardWithAStarvedFollower` is expected to fail, and showed it in four runs of four before that. It has passed too few times since to be an ordinary test.
