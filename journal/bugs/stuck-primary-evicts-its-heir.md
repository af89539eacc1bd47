# A primary that heard no acknowledgements evicted its heir

Status: fixed.

**Found by** `TestRandom`, under the new seed 2459234176.

**How it showed.** The live lanes to a primary stuck, with its members in three regions. The failover took 5 s, so a healthy copy ran out of proof and refused reads for a moment. No answer was wrong.

**Cause.** Such a primary [offers its shard early](stuck-lane-outlasts-a-proof.md), and its heir listens for a second before it accepts. In this run the heir's last acknowledgement was a little older than the other's.
So the primary found it silent first, and evicted it just before it would have accepted. The other secondary then needed a second of its own.
A primary evicts nobody when all its members are well on the way to being lost, but it judged that by pings alone.

**Fix.** A member that has acknowledged nothing for 1.5 s is on that way too. It is the same test that brings the offer forward.

**Test.** `TestAPrimaryThatHearsNoAcknowledgementsKeepsItsHeir`, which failed under 92 seeds of 100.
