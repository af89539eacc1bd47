# A store that was restored to before nodes were added gave a shard two primaries

Status: fixed.

The journal of witnesses named the risk for moves, and the tester of the admitted limits showed that growth is enough. Two secondaries of three nodes went down, and
the primary went on with two new nodes. After a restore of the store, the old secondaries took over beside it.

Each side counted its quorum in its own layout, so the two shared no node.

Every config is now stored with its witnesses, and all quorums are counted among those. When the holders change, the primary swaps its sync set for itself, and the old
witnesses see that swap. The list has its own key, because a swap compares the config's bytes and earlier releases would drop a new field. Only members read it.
A config that an earlier release stored has no list, and its primary gives it one at once.

A change of a group costs one more swap for each of its shards, and each swap costs the members one read. New nodes no longer free a lone member that has lost both
other members and half of its witnesses. It waits for one of those, or for `cascade recover`, and `status` says so.

`TestS10NewNodesDoNotWitnessTheirOwnArrival` and `TestAConfigIsStoredWithItsWitnesses` show it.
