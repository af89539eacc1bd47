# A node that was cut off took 8 s to stop

Status: fixed.

**Found by** following up a report of one slow stop, on real processes. That stop took 15 s, which did not repeat.

**How it showed.** With Redis commands under way, SIGTERM took 5.8 s on a follower and 7.8 s on a member. The manual says about two.

**Cause.** A stopping node lets those commands finish. Cut off from the others, each only used up its time.

**Fix.** Once the stop has taken 2 s, a node that has no recent proof and reaches no other node gives them up. A write that was sent gets `UNKNOWN`, as it would have later. Both stops now take 2.5 s.

A shorter limit for every stop was simpler, but would fail slow commands that a healthy node can still finish. So did going by proofs alone, since a node that is leaving gets none:
the tester of this fix saw thousands of reads fail in planned stops.

**Cost.** A command fails that might have finished if the cut had healed in those seconds.

**Test.** `TestAStoppingNodeGivesUpItsRedisCommandsOnlyIfItReachesNoOther`.
