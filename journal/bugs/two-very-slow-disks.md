# Two members whose disks delayed writes by over a second both stayed

Status: fixed.

**Found by** the tester of the core.

**How it showed.** When each fsync in the primary's region took 800 ms more, the median write went from 142 to 1,556 ms and stayed there.

**Cause.** Two slow disks excuse each other, and [the rule against that](two-slow-members-stay.md) stopped at a second. It counted the member as faulty.
Beyond that bound, the search for a recruit gave up the third disk, or took a follower that was just as slow, and writes stopped for seconds.

**Fix.** Such a member is no longer at fault, however slow it is. A follower is invited on trial, and takes the seat only if its first fsync takes under a quarter of the member's delay.
No commit waits for the trial. One that fails sits out a cooldown, and the next comes from another region if there is one. The same fault now ends with a median write of 194 ms, from another region.

**Cost.** Each follower that fails delays the replacement by over a second. While no follower is quicker, each is tried again, at last once a minute.

**Test.** `TestTwoVerySlowDisksAreReplacedToo`, `TestAVerySlowRegionIsLeftToo` and `TestTrialsFindTheQuickFollowers` in `internal/lab/sim`. `TestOneQuickDiskAmongSlowOnesChangesNothing` covers the other side.
