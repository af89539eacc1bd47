# `status` said that no copy served reads during a standstill

Status: fixed.

**Found by** trying [the fix for those reads](inherited-write-stops-reads-on-two-hosts.md) on real processes.

**Cause.** A primary with an inherited write on two disks serves the other keys without an ordinary proof, so it does not count as serving.

**Fix.** Its problem now says which keys it serves, and the survey heeds that. It still does not count as serving for the planner or for readiness, since it refuses some reads. The fix costs nothing.

**Tests.** `TestStatusKnowsThatAStandstillServesReads` and `TestTwoHostsServeTheKeysThatAnInheritedWriteLeavesAlone`.
