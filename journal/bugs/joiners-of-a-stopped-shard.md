# Nodes that joined a stopped shard count as lost disks in a rebuild

Status: open.

**Found by** the fix for [nodes that join during a rebuild](new-nodes-in-a-rebuild.md), by reading.

**How it shows.** Two nodes join a shard that is stopped, after a control member has restarted. The store is then lost. `cascade recover` asks for `--accept-loss`, although those nodes never held anything.

**Cause.** They are in the layout, and have no copy. Nothing shows that they [never ran](new-nodes-count-as-lost-disks.md) as members.

**What is left.** No fix has been tried.

**Test.** `TestNodesThatJoinedAStoppedShardHaveLostNoDisk` is expected to fail.
