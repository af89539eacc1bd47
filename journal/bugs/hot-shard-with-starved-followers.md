# A hot shard makes a follower that lacks processor time refuse its neighbours' reads

Status: open.

**Found by** the project's test of a hot shard, on a machine that was busy with other work.

**How it shows.** `TestHotShardWithSlowFollowers` failed this way in five runs of twelve when four clusters shared four processors, and in one of 19 when three shared eight. It never did with eight to itself.
A follower refused a few reads of other shards as `BEHIND`. No answer was wrong, and a Go client asks another node.

**Cause.** A follower whose disk is behind pauses only the hot shard. One that lacks processor time falls behind on its whole feed. The primary slows the hot shard only once most followers lag by 1 s, and a read waits 0.8 s.

**What was tried.** Counting a follower as lagging from 0.4 s did not help where one of two was starved, since that is not most of them. A follower that is late on its feed now [pauses its heaviest shard](../floods.md#one-flooded-shard), as it does for its disk.

A parent keeps a hot shard back once its lane has a backlog of 1 MiB, but the follower's kernel could hide 32 MiB more. A near feed's socket now holds at most 1 MiB. In three runs each, side by side, the neighbours' worst lag was
600, 389 and 687 ms with that, and 527, 673 and 899 ms without. That is a small gain at best: reads were refused in one run of 13 with it, and in one of 11 without. I did not trace the rest. The hot shard's catch-up also takes the follower's time.

A trace of the follower showed that the neighbours' proofs also come up to 0.5 s late while the hot shard is catching up, when nothing pauses it. So two builds paused its catch-up too.
They ran on two cores, where the flood is weak and no build refused a read. The table has the neighbours' worst lag in each run, in ms.

| Build | The test's load | The follower runs 1.5 ms at a time, not 5 | The same, with values of 40 KB |
|---|---|---|---|
| As it is | 277 | 349 | 523, 486 |
| The catch-up is paused too | 505 | 622 | 113, 208 |
| The same, for 3 s each time | 410 | not run | 447, 355 |

That shows no steady gain, and such a pause could keep a starved follower from ever catching up. Neither was kept. Any rule that acts on late proofs acts only after the lane has filled.

**Test.** `TestHotShardWithAStarvedFollower` is expected to fail, and showed it in four runs of four before that. It has passed too few times since to be an ordinary test.
