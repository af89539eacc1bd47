# A rebuild rolled moved shards back to a stale follower

Status: fixed.

The tester of the erasing fixes kept a follower down while two shards moved, lost the control store, and ran `cascade recover` with only that follower up. The nodes that had given
the shards away then returned at new addresses, or to a store that had been emptied again. They filled the shards from the follower and counted as intact, and 40% of
the confirmed writes went with no `--accept-loss`. It was a hole in [an earlier fix](recover-stale-layout.md).

Four rules failed.

- A late node's layout was dropped if the stored one had that node at another address, though the stored one was only the follower's memory. Now it is dropped only if the store has
  registered the name at an address that is neither the node's nor the one in its layout, which marks a copy of the cluster.
- A rebuild raises the version of whichever layout it found, so the stale one won the next rebuild. A layout now carries the version that its rebuild began from, and is ranked by that
  until every shard has a config.
- A freed copy was distrusted only while it was empty. A copy that begins empty after a rebuild is now marked in the `seats` file until it has had a proof, and counts as a lost disk.
- A former member that answered without a copy was taken to have freed it, but it may have lost its disk. It now counts as silent.

It costs one more change of the layout at the end of a rebuild. The mark is saved about 50 ms after the copy is opened, so a power cut just then leaves only the first two rules.

`TestShardsThatMovedWaitForTheirNodes`, `TestALateNodeAtANewAddressBringsItsLayout`, `TestAnUnfinishedRebuildDoesNotMakeALayoutNewer`, `TestWhatACopyCannotShowDoesNotCount` and
`TestRemakingFromAStaleLayout` show it.
