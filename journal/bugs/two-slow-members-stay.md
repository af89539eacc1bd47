# Two members with slow disks were never replaced

Status: fixed.

**Found by** the tester of the core.

**How it showed.** With 200 ms added to both secondaries' fsyncs, the median write went from 10 to 354 ms and stayed there. `status` said "Healthy".

**Cause.** A member was compared with the slower of the other two, so two slow ones excused each other.

**Fix.** One secondary is also compared with the quickest member, if it answers rounds promptly, so that only its disk can explain its delay. Once it is replaced, the old rule finds the other. A first form judged the primary too, and any delay. The tester of the fixes to sync sets showed that it swapped members without end if the followers were as slow, and each swap stopped writes for 6 to 12 s. So a follower must now [show that it is quicker](two-very-slow-disks.md).

**Cost.** If the followers are as slow, they are tried in vain.

**Test.** `TestTwoSlowDisksDoNotExcuseEachOther` in `internal/lab/sim`. `TestSecondariesAreNotSlowForThePrimarysOwnLink` and `TestOneQuickDiskAmongSlowOnesChangesNothing` cover the other side.
