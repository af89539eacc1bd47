# Lost packets held up a drain

Status: fixed.

**Found by** the tester of the fixes to sync sets. The [fix for a primary that loses packets](lossy-primary-keeps-its-role.md) caused it.

**How it showed.** With 10% of all packets lost, a drain took 30 to 104 s, where it had taken 3 or 4.

**Cause.** A node whose link stalled got no planned seat, also when a member had to give that seat up.

**Fix.** That clause is gone. It also kept planned members out for good under a little loss everywhere.

**Cost.** A node that still loses packets may get its seat back after a minute, and is then replaced again. That wait doubles each time that the same primary gives the seat back, so with two successors it can take twice as many returns to grow.

**Test.** `TestASuccessorThatLosesPacketsHoldsUpNoDrain` in `internal/lab/sim`.
