# Nodes did not follow the control members to new addresses

Status: fixed.

The tester of the control members and the limits [found it](rolling-restart-after-a-move.md). If `--control` had no host names and the members moved, no shard could replace a member until all nodes were restarted together.

**Cause.** A node used only the addresses that it was given at its start.

**Fix.** A node reads the list of members whenever a connection comes or goes, and as often as it asks for a member's status. If one of its addresses has left the list and does not answer, it takes a listed one that it lacks.
If all members move at once, nobody is left to ask. So a member of a sync set that is cut off asks a shard's other nodes every 3 s, and it is enough to restart one follower of each group with the new `--control`.

A node replaces only an address that it has seen in the list, since one behind a translation of addresses may not reach the listed ones. While a new address fails, every second dial is of the given one.
It does not follow an etcd of your own, whose list may name a load balancer: S10 needs each address to be one member's.

**Cost.** One more small call to a member for each connection, and up to 100 a second from a fleet. While the store is down, each node answers about one more small request a second for each sync set of its group.

**Tests.** `TestAClientFollowsMembersThatMoveInTurn` and `TestNodesLearnFromEachOtherWhereTheStoreHasMoved`.
