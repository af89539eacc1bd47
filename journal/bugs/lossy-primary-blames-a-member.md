# A primary that lost packets kept its role while it took a member for slow

Status: fixed.

**Found by** playing every story under 100 seeds. `TestAPrimaryThatLosesPacketsHandsOver` failed on one, with three nodes.

**Cause.** The primary's own loss made a member seem slow, and no follower could replace that. The primary had found out that it loses packets, but handed over only a sync set with no fault.

**Fix.** It hands over whenever all three members acknowledge and no swap is on its way.

**Cost.** A joiner that was catching up starts again with the new primary.

**Test.** That story.
