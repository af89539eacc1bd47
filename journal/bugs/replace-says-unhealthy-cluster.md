# `members replace` failed with a bare "unhealthy cluster"

Status: fixed.

**Found by** a review of how control members are removed.

**How it showed.** `remove` and `replace` failed for five seconds after another member had started, although all were running.

**Cause.** etcd counts a member towards the quorum that is left only once it has been connected for that long.

**Fix.** The command checks the quorum and tries again for 10 s, and then says what to look at.

**Cost.** None.

**Test.** `TestAMemberIsRemovedJustAfterAnotherHasRestarted`.
