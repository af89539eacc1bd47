# `cascade rebalance` said "At rest" while disk space held every move back

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** Three nodes with small disks formed a group, no shard moved, and the command ended with 0.

**Cause.** It took a planner with no next step for one that wants none.

**Fix.** If the planner has named a node that lacks space, the command ends with an error that says so. It does not wait, since a disk may stay small for good. The tester of the fix found that it still waited for a node with no room for any group, and that now ends the same way.

**Cost.** The command also fails while a disk is nearly full and no move is due.

**Test.** `TestAPlannerThatLacksDiskSpaceIsNotAtRest`.
