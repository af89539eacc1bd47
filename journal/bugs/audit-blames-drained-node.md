# `recover` blamed a drained node that had answered

Status: fixed.

**Found by** the tester of the fixes to the planner.

**How it showed.** After a rebuild during a drain, it said that writes may be lost since a running node "did not answer". Nothing was lost.

**Cause.** The drain ended as soon as the shards worked, and the node freed its copies. The audit took a holder without a copy for a silent one.

**Fix.** A leaving node that showed its copy before, and now answers without one, is not silent. Its reports of conflicts still count.

**Cost.** None.

**Test.** `TestADrainedNodeThatHasFreedItsCopyIsNotSilent` in `internal/rescue`.
