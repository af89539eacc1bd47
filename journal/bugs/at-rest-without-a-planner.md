# `rebalance` said "At rest" while no planner ran

Status: fixed.

**Found by** the tester of the control members and the limits.

**How it showed.** With an etcd of your own and the planner's process down, new nodes stayed unused, and `rebalance` exited with 0.

**Cause.** The command took 3 s of an unchanged layout for the planner's last word, and nothing in the store showed that a planner had seen it.

**Fix.** The command then calls the planner through the store, and the planner answers with the version of the layout that it has left unchanged. Until it does, the command waits and says why.
An embedded store always has a planner, so only that of an outside etcd answers. It says so at its start, and a command calls no planner of an earlier release. `status` still does not look for the planner.

**Cost.** With an outside etcd, a watch, and two writes and about half a second for each `rebalance`.

**Test.** `TestNewNodesWithoutAPlannerAreNoRest`.
