# Followers ran out of proof when a busy primary's live lanes stuck

Status: fixed.

**Found by** `TestRandom`, under the new seed 2459274558. The primary answered pings and said that it was busy, but none of its rounds arrived. Healthy followers refused reads until it was replaced. No answer was wrong.

**Cause.** Its secondaries gave it the 5 s that a busy member gets, which is as long as a proof lasts. A primary [already gives a secondary no such time](stuck-lane-outlasts-a-proof.md) once five pings have gone there and back with no acknowledgement.

**First fix.** A secondary now judges its primary in the same way. The story had failed under 10 seeds of 10, and then did under 12 of 300.

**Second cause.** The primary's slack was suspected, which was wrong. Traces of seeds 12 and 77 show the takeover 2.8 s after the fault. The successor then invited the primary that it had just deposed, which ranks first and still answers pings, and waited 2 s for it.

**Second fix.** A primary that was deposed for sending nothing sits out a cooldown, as an evicted secondary does. The story passes under 1,000 seeds of 1,000.

**Cost.** None was found. That node is still recruited if nobody else can be.

**Tests.** `TestABusyPrimarysStuckLiveLanesGetNoGrace` and `TestABusyPrimarysStuckLiveLanesLeaveNoFollowerWithoutAProof`.
