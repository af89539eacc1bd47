# Nodes do not follow the control members to new addresses

Status: open.

The tester of the control members and the limits [found it](rolling-restart-after-a-move.md). A node uses only what its `--control` gave at its start. If that has no host names and the members move, no shard can replace a member until all nodes are restarted together.

No fix has been tried. Nodes could learn the addresses from the list of members, if those move in turn. That list has the addresses on which the members listen, which a node behind a translation of addresses may not reach. If all move at once, a node could learn of it only from another node.

`TestAClientFollowsMembersThatMoveInTurn` shows it, and is expected to fail.
