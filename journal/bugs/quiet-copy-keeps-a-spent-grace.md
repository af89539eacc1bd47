# A quiet shard kept the grace that it had spent in an earlier backlog

Status: fixed.

**Found by** CI. `TestHotShardWithSlowFollowers` failed in 3 of about 70 runs, with two to five reads of the hot shard's neighbours refused.

**Cause.** While a follower's disk is behind, each copy may still take a small grace, so a hot shard stops and its neighbours do not. A copy got its grace back only if it was itself sent something while the disk had room.
The test's preload left some copies just short of their grace. One that was quiet until the flood had put the disk behind again was then paused by its next write. A trace of one failure showed a neighbour paused in the flood with exactly its grace drawn, five seconds after the preload.
I first suspected the collector's new limit, and the weighing of logs. Ten runs of an earlier build passed, which is too few to say that it lacked the bug, and this code was the same there.

**Fix.** Every copy has its grace again once any of them has found the disk caught up.

**Cost.** None was measured. A node takes no more in a backlog than the sum of the graces, as before.

**Test.** `TestAQuietCopyHasItsGraceAgainOnceTheDiskHasCaughtUp`.
