# A rebuild from an old layout restarted moved shards empty

Status: fixed.

The tester of the operator's tools grew a cluster, lost its control store, and ran `cascade recover` while the machines came back one by one. Two shards started
again empty, under the words "without loss", and their real holders then erased the only copies.

Three rules failed. The first run fixed the layout for good, from whichever nodes were up. The nodes that had given the shards away opened empty copies, and
those counted as intact. And a surplus copy was freed on any proof, even one that contradicted it.

The store now records which layout its rebuild began from. A node that has a newer one stores it before it follows the rebuild, for as long as some shard has no config.
An empty copy counts as a lost disk, unless the layout says that it is still being filled. A copy is freed only [by rule S15](../erasing.md).

A late layout undoes the orders that were given since the rebuild began, and the command that waits for one says so.

`TestShardsThatMovedWaitForTheirNodes`, `TestALateNodeBringsItsLayoutToAnUnfinishedRebuild` and `TestWhatACopyCannotShowDoesNotCount` show it.
