# Two members whose disks delay writes by over a second both stay

Status: open.

**Found by** the tester of the core.

**How it shows.** When each fsync in the primary's region took 800 ms more, the median write went from 142 to 1,556 ms and stayed there.

**Cause.** Two slow disks excuse each other, and [the rule against that](two-slow-members-stay.md) stops at a second.

**What is left.** Without that bound, the search for a recruit had already given up the third disk when a slow member was taken for hung, and the member was dropped with no replacement. Keeping such a member did not help either. A recruit would have to show that it is quicker before the search counts.

**Test.** `TestTwoVerySlowDisksAreReplacedToo` and `TestAVerySlowRegionIsLeftToo` are expected to fail.
