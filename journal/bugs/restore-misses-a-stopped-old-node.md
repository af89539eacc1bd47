# A restore missed a node of an earlier release that was down

Status: ended. Programs of those releases can no longer run in a cluster, and the feature level has replaced the rules about them.

**Found by** reading [the check of releases](new-resume-unlocks-old-nodes.md), and then shown on real processes.

**How it showed.** A node of `99a3844` was stopped when a restore began, and came back while that was interrupted. It said that keys were absent which had not yet arrived.
It also became primary again and confirmed 90 deletes, of which `--resume` undid 27.

**Cause.** Such a node heeds no lock, and the check asked only the nodes that answered.

**Fix.** A silent node makes `restore` refuse, unless the layout [says that all nodes are upgraded](holder-that-old-nodes-forget.md).
Refusing every silent node was simpler, but a large cluster always has one.

**Cost.** In a cluster that is not wholly upgraded, a dead node must be removed first. Nothing stops an operator from adding a node of an earlier release after the check.

**Test.** It went with the rule.
