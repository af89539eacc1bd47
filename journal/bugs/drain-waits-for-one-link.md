# A drain waited for a successor that the primary could not reach

Status: fixed.

**Found by** playing every story under 100 seeds. `TestASuccessorThatLosesPacketsHoldsUpNoDrain` failed on 3, in which TCP backed off for over 5 s.

**Cause.** Only the planned successor could take a drained member's seat. The planner names another only if it misses that node itself, so a fault of that one link held the drain for as long as it lasted.

**Fix.** After 2 s, the primary gives the seat to another follower, if the successor answers no pings or has just failed to join.

**Cost.** One more swap, when the planned node gets its seat a minute after the link has healed.

**Test.** That story, and `TestASuccessorThatThePrimaryCannotReachHoldsUpNoDrain`.
