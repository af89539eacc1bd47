# Two members with slow disks were never replaced

Status: fixed.

**Found by** the tester of the core.

**How it showed.** With 200 ms added to both secondaries' fsyncs, the median write went from 10 to 354 ms and stayed there. When the storage of the primary's region slowed down, it went from 142 to 1,556 ms. `status` said "Healthy".

**Cause.** A member was compared with the slower of the other two, so two slow ones excused each other.

**Fix.** A member is also compared with the quicker one, if only its disk can explain its delay. That holds for a secondary that answers rounds promptly, and for a primary that has processor time to spare. The floor for this is 100 ms, so that a busy moment evicts nobody.

**Cost.** None.

**Test.** `TestTwoSlowDisksDoNotExcuseEachOther` in `internal/sim`, and `TestSecondariesAreNotSlowForThePrimarysOwnLink` for the other side.
