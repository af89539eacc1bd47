# Each change of a sync set wasted the fsync that was under way

Status: fixed.

**Found by** playing every story under 100 seeds. `TestS12WritesWaitForAThirdDisk` failed on two, where a write waited for three slow fsyncs and two would have done.

**Cause.** A member forgets what it has synced when its log may have been cut, and took every new epoch for such a case. The fsync that covered a waiting write then counted for nothing, and another began after it.

**Fix.** The next epoch of the same run of the same primary keeps that record. No other primary can have cut the log in between.

**What it uncovered.** A joiner's first answer could now show it caught up. One with a full disk then became the recruit that the primary holds out for, and was sent away and invited for good. Nobody holds out for a full disk now.

**Cost.** None.

**Test.** That story, and `TestFullMembersGiveWayToFollowersWithRoom`.

**The story was later replaced.** It drew each fsync from 200 to 600 ms and allowed 1.6 s, so one fsync too many failed it under only 2 seeds of 100. Then [a fix for safety](recovery-lists-an-evicted-member.md) made a write wait for a third after an eviction, and the story failed under 8 seeds of 500.
Each fsync now takes exactly 400 ms. The story allows two after a takeover and three after an eviction. Without the fix above, the takeover fails it.
