# Nodes that join during a rebuild count as lost disks

Status: open.

The tester of the erasing fixes added three nodes while a rebuild of the control store waited for others. When those returned, `cascade recover` asked for `--accept-loss`,
although every node ran with its own disk. With that flag it promotes the complete log, and nothing is lost.

An unfinished rebuild does not know every name that has run. So a new node looks just like a member that no layout names and that has lost its disk, and two of those could
have held a write alone. Counting them as intact would let the rebuild drop that write unasked, so it waits. The same holds for nodes that join a stopped shard after a control member has restarted,
if the store is then lost. [The other case is fixed](new-nodes-count-as-lost-disks.md).

`TestNodesThatJoinDuringARebuildHaveLostNoDisk` shows it, and is expected to fail.
