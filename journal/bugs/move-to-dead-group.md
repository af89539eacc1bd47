# A shard stayed with a new group that had died

Status: fixed.

The tester of the operator's tools stopped three new nodes just as a shard switched to them. Its members were well, but the Go client dialled only the dead nodes.

A switch was turned back only if the new group was closing, which took ten minutes or never happened.

A move now turns back after its target has been stopped for 5 s, and the copying that was done is lost. Until then the Go client uses the old group.

`TestAMoveToAGroupThatDiesIsCalledOff` and `TestAShardThatSwitchesToDeadNodesIsServedByItsOldGroup` show it.
