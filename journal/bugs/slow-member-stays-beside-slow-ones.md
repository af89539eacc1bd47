# A slow member stayed beside others that were slow most of the time

Status: fixed.

**Found by** the simulator, as what was left of [a wider miss](slow-secondary-stays.md).

**Cause.** A member was evicted as slow only if it stood out for a third of the time. If the others' disks were as slow for longer than that, it kept its seat, and every write waited for it.

**Fix.** A disk is also slow if it was the only slow one both before and after the others hid it for 1.2 s. It must not have been quick in between, and no other member may have stood out, as one does under overload.

The story then showed a second mistake. A successor did not know whom its predecessor had evicted, and recruited that node first under 23 seeds of 30. A secondary now tries the followers before a node that has just lost its seat.

**What failed.** The first version counted half of the hidden time whenever a member stood out again. Two disks with random fsyncs of about a second do that by chance, and one was evicted under 19 seeds of 120. So the others must be quick, and not only quicker.

A version with three spells evicted the member after 6.5 s, against 4.3 s with two, but failed the story. There the other two are evicted next, and five nodes leave only slow ones for the third seat. So the member returns for a second, and with three spells the story ended in that second.

**Cost.** A member that is slow for a little over 1.2 s is evicted even if the others were slow for most of that time too.

**Tests.** `TestASlowSecondaryLeavesBesideDisksThatAreOftenSlow`, `TestDisksThatAreSlowestInTurnAllStay` and `TestASuccessorDoesNotRecruitTheSlowMemberThatWasJustEvicted`.
