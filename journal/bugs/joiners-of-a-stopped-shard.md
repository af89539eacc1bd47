# Nodes that joined a stopped shard count as lost disks in a rebuild

Status: a limit, which [the guarantees state](../../docs/guarantees.md#when-a-loss-must-be-accepted-for-nothing).

**Found by** the fix for [nodes that join during a rebuild](new-nodes-in-a-rebuild.md), by reading.

**How it shows.** Two nodes join a shard that is stopped, after a control member has restarted. The store is then lost. `cascade recover` asks for `--accept-loss`, although those nodes never held anything.

**Cause.** They are in the layout, and have no copy. Nothing shows that they [never ran](new-nodes-count-as-lost-disks.md) as members.

**No safe rule closes it.** The nodes could record that the store did not know their names. But a store that has restarted may have gone back, and the shard's nodes cannot vouch for it while they are stopped.
Compare a second run. The two nodes join the stopped shard, an accepted loss promotes them, and they confirm writes. Both lose their disks, the store is restored to before they came, and they join again.
Every folder is then as in the first run, so going on unasked would drop those writes in silence. The flag is the operator's word that this may be so.

A second reader checked this argument, and found no gap. In the second run the writes are gone with or without the flag. It keeps `recover` from calling that no loss, and makes it skip the generations that those nodes may have used.

**Test.** `TestNodesThatJoinedAStoppedShardHaveLostNoDisk` is expected to fail. `TestARebuildDoesNotPassOverTheLostDisksOfTwoThatWentOnAlone` plays the promotion and the lost disks.
