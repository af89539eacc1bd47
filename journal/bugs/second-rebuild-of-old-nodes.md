# A second rebuild counts old nodes as lost disks in idle shards

Status: ended. Nodes of 99a3844 and 7647529 can no longer run in a cluster, and later ones keep their own record.

**Found by** the tester of the operator's tools.

**How it shows.** Nodes of 7647529 or 99a3844 go through a rebuild of the control store, and a shard takes no write afterwards. The power and the store are then lost. Every node runs with its own disk before
`cascade recover` begins, and it still asks for `--accept-loss`. The flag loses nothing if every node runs.

It has the root of [the bug of late old nodes](late-old-nodes-need-the-flag.md), but no node is late, and neither of that bug's remedies helps: the flag was also asked for when the nodes were upgraded before they started.
With a write to each shard between the rebuilds, it was not.

**Cause.** An old node's copy counts as its own only if it shows an epoch at or above the node's floor. A rebuild under a running primary logs no entry, and a restarted node knows no config.
So the copy looks like one that is still waiting for the first rebuild. An upgraded node marks it as refilled for the same reason.

**Why it stays.** In another run the first rebuild began from a stale layout and never finished, and the nodes refilled their freed copies from a node that had missed a move. They report the same floor and the same kind of log,
and an earlier release drops the layout's sign that a rebuild is unfinished. Counting such copies brings back [a loss](old-nodes-refill-from-a-stale-layout.md).

The first rebuild could leave evidence, by making each old primary take over afresh. That would interrupt healthy shards, which now take writes throughout, and would not help after a rebuild that is already past. It was not built.
