# A store that went back without recording a restart gave a shard two primaries

Status: fixed.

The manual admitted it, and the tester of the admitted limits showed it with an outside etcd. Two secondaries took over while they were cut from the rest. etcd was
then restored, and only the rest reached it. Both sides confirmed writes at the same positions.

Nodes vouch for the store only after a recorded restart, and only an embedded member that started recorded one.

A node now examines an outside member on each new connection, and most members before each swap. It records a restart if the member's process has another start
than the store remembers. No swap travels on a connection that was not examined. A store that is resumed from its memory has the same start, but has lost time.
So a member of either kind counts as restarted when its clock falls further behind a node's, or its wall clock is put forward. A late vouch also no longer replaces a newer one.
[The journal of witnesses](../witnesses.md#a-store-that-does-not-say-that-it-went-back) has the options that were not taken, and what no clock can show. That part [is still open](store-goes-back-unnoticed.md).

With an outside etcd, a swap costs a new connection and a read of the metrics, and a node must reach most members. After its restart, failovers wait for vouchers as they
do with the embedded store. A node that starts with its clock ahead of every other makes the nodes vouch once more.

`TestAnOutsideEtcdTakesNoSwapAheadOfItsRestart`, `TestAMemberThatHasLostTimeRecordsARestart` and `TestALateVouchLeavesALaterOneAlone` show it. The resumed store is
modelled by its clock; no real machine was resumed.
