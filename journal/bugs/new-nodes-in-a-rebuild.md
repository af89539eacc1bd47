# Nodes that joined during a rebuild counted as lost disks

Status: fixed.

**Found by** the tester of the erasing fixes.

**How it showed.** Three nodes were added while a rebuild of the control store waited for others. When those returned, `cascade recover` asked for `--accept-loss`, although every node ran with its own disk.

**Cause.** A new node looked just like a member that no layout names and that has lost its disk. But `recover` would have gone on if that node had never been started, so waiting for it proved nothing.

**Fix.** The store keeps the layout that the rebuild goes on from. A node that has been given the shard since, and has no copy of its own, counts only if a config, an intent or a [roster](k6-unseen-holder.md) names it.

**Cost.** One more layout in the store. Nodes that join a stopped shard after a control member has restarted, and before the store is lost, still count: they are in the layout, and nothing shows that they [never ran](new-nodes-count-as-lost-disks.md).

**Test.** `TestNodesThatJoinDuringARebuildHaveLostNoDisk` and `TestALatecomerCountsOnlyIfItMayHaveBeenAMember`.
