# A move dropped the past that only the primary or a far member held

Status: fixed.

**Found by** the review of [the fix for a short log](move-takes-short-log.md), of which it was what was left.

**How it showed.** Both secondaries were lately rebuilt from snapshots, and the shard then moved. A `Watch` that was far behind got `TRIMMED`, although the old primary had its position until the move.

**Cause.** A new copy asked only its donor and its region's secondaries for their logs.

**Fix.** Some new copy now asks each member. A region's first one asks the primary there, and any member whose region gets no new copy. It asks those last, and takes their log only if it is longer. One copy is enough, since a feed asks all. Followers other than the donors are not asked.

**Cost.** The primary may read its log of the shard once for a move, or for a new node of its region, at the planner's rate. If the new group lacks a member's region, that log may cross to each of its regions once.

**Test.** `TestWatchResumesAfterAMoveIfOnlyThePrimaryHadTheLog` and `TestSomeNewCopyAsksEachMemberForItsLog`.
