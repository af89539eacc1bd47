# A slow follower passed its trial on an fsync that had begun earlier

Status: fixed.

**Found by** playing every story under 100 seeds. `TestOneQuickDiskAmongSlowOnesChangesNothing` failed on one.

**Cause.** The follower was invited when a member seemed hung, and dropped when that answered. It was tried 0.7 s later in place of the other slow member, and no entry had been added meanwhile. The fsync of the first invitation then ended within the trial's time.

**Fix.** A trial waits until the follower's last invitation is as old as the slow member's delay.

**Cost.** Such a trial comes up to one slow fsync later.

**Test.** That story.
