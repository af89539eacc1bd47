# Followers can run out of proof when a busy primary's live lanes stick

Status: open.

**Found by** `TestRandom`, under the new seed 2459274558. The primary answered pings and said that it was busy, but none of its rounds arrived. Healthy followers refused reads until it was replaced. No answer was wrong.

**Cause.** Its secondaries gave it the 5 s that a busy member gets, which is as long as a proof lasts. A primary [already gives a secondary no such time](stuck-lane-outlasts-a-proof.md) once five pings have gone there and back with no acknowledgement.

**What is fixed.** A secondary now judges its primary in the same way, and that seed passes. The story failed under 10 seeds of 10 before, and fails under 4 of 100 now (12, 77, 78 and 95).

**What is left.** Under seed 12 the takeover is stored in time, but its first proof comes too late. The wait still grows by the primary's slack, of up to 1.5 s, which is the likely cause. That was not traced.

**Tests.** `TestABusyPrimarysStuckLiveLanesGetNoGrace` covers the fix. `TestABusyPrimarysStuckLiveLanesLeaveNoFollowerWithoutAProof` is expected to fail.
