# `recover` blamed a drained node that had answered

Status: fixed.

**Found by** the tester of the fixes to the planner.

**How it showed.** After a rebuild during a drain, it said that writes may be lost since a running node "did not answer". Nothing was lost.

**Cause.** The drain ended as soon as the shards worked, and the node freed its copies. The audit took a holder without a copy for a silent one.

**Fix.** A leaving node that showed its copy before, and now answers without one, is not silent. Its reports of conflicts still count.

The tester of the operator's tools later showed it for the old group of a shard whose move ended during the audit. The rebuild's layout did not have those nodes as leaving, so any node that has not restarted now counts too.

**Cost.** None.

**Test.** `TestADrainedNodeThatHasFreedItsCopyIsNotSilent` and `TestANodeThatAShardHasLeftIsNotSilent` in `internal/admin/rescue`.
