# A node that never caught up held a move back for ever

Status: fixed.

The manual admitted it. A move waits for every node of the new group that answers, and nothing bounded that wait.

Switching without the node would send its readers to a copy that does not serve. So the planner now does what the manual told the operator to do, and drains it. It waits until most of the group serves the shard, and no copy there has begun to serve for ten minutes plus four times the copying time at `--rate`.

A node that is merely that slow is drained too, and needs `cascade undrain`. One whose drain would be refused, such as a group's last far node, stays, and `status` names it.

`TestANodeThatNeverCatchesUpIsDrained` and `TestAScoutTimesANodeFromItsLastNewCopy` show it.
