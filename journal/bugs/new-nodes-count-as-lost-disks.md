# New nodes counted as lost disks

Status: fixed.

The tester of the erasing fixes added nodes while a shard was down, and then lost the control store. `cascade recover` asked for `--accept-loss`, although every node ran with its own disk.
The same could follow a fault in a cluster's first second.

An empty copy may be one that was freed or lost, so it counted only while the layout called its node a newcomer. The planner ends that as soon as the group needs the node.
A new folder was also not intact until each of its copies had had a proof.

A node now asks the store, before it first registers, whether its name has ever run. If not, its folder is intact at once, and its empty copies count until a layout takes a shard from it.
The store says so only if it cannot have gone back: no member has restarted since the founding or the last rebuild, and that rebuild is finished. [Nodes that join during a rebuild](new-nodes-in-a-rebuild.md) have a rule of their own.

It costs a new node one more read of the store and one more write of its folder, and one write when it first gives a shard away.

`TestNodesThatJoinStoppedShardsHaveLostNoDisk` and `TestOnlyASoundStoreKnowsThatANodeNeverRan` show it.
