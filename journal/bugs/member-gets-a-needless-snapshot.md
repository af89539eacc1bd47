# A sound member was sent a snapshot, and then evicted

Status: fixed.

**Found by** a sweep of `TestReshaping` on new seeds.

**How it showed.** A member rejected one frame that a change of epoch had overtaken. It was told to install a snapshot, which held writes up for over a second.
It was then evicted as slow, and a group of three committed on two disks.

**Cause.** After a rejection the primary goes back to the other's commit position. That trails what the member has synced, and the primary had trimmed its log in between.

**Fix.** If its log no longer reaches the commit position, the primary first goes on from what that member has acknowledged.

**Cost.** A member that does need a snapshot hears so one round trip later.

**Test.** `TestAMemberThatMissesAFrameNeedsNoSnapshotOfWhatItHasSynced` in `internal/lab/sim`.
