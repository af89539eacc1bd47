# `undrain` of a stopped node said "In service", and idled two others

Status: fixed.

The tester of recovery freed the name of a removed node that was switched off. The planner formed a group around it, and took two running nodes for that.

Its registration was still in the store, and the planner placed idle nodes without asking whether they answered.

Only a node that answers now gets a group, which can take one more question. What it said before its removal is forgotten, and `undrain` names the nodes that do not run.

`TestASilentNodeGetsNoGroup` and `TestUndrainDoesNotCallAStoppedNodeInService` show it.
