# After the nodes were shut down, a lone member waited for an operator

Status: fixed.

The tester of the fixes to sync sets stopped a whole cluster with SIGTERM, a moment apart. Its sync sets shrank to two as the nodes left. If one of those two then stayed away,
the other [waited](lone-restarted-member-waits.md). That happened in three of five shutdowns of three nodes.

A restarted member could not show that its disk had not been restored from a snapshot.

A member that stops in order now records its boot and the end of its log, after its last acknowledgement. If the config still lists that boot, the member needs no second disk and no followers' word.
Every commit of that config needed that run. A snapshot from before the stop lacks the record, and one from after it has the whole log.
A snapshot from an earlier stop names a boot that the config no longer lists, if any later run has been a member.

That last step fails if the store goes back too, which a tester showed by restoring one machine that held a member and the only control member. It lost every later write, beside an intact member that was late.
So the record also names the store's last restart, and counts only while there has been no other (`TestS9AStopIsNoProofOnceTheStoreHasRestarted`). A shutdown that includes the store [can still leave a wait](lone-restarted-member-waits.md).

It costs one file in the folder, and one write at each stop. Earlier releases ignore the file. A run that was itself [resumed from a snapshot of its memory](two-disks-go-back.md) is still believed.

`TestS9AMemberThatStoppedInOrderGoesOnAlone` and `TestALoneMemberThatWasStoppedInOrderNeedsNoOperator` show it. `TestS9ADiskFromBeforeAStopIsNotTrusted` and `TestRollingAroundStops` restore disks around such stops.
