# Old nodes that come late to a rebuild make it ask for `--accept-loss`

Status: ended. Nodes of 99a3844 and 7647529 can no longer run in a cluster, and later ones keep their own record.

**Found by** trying [the fix of a loss](old-nodes-refill-from-a-stale-layout.md), whose cost it is.

**How it shows.** A first `recover` runs while one group, of an earlier release, is down. The group then starts with all its disks, and the second run still asks for the flag. With it, nothing is lost.

**Cause.** Such a node replaces its layout with the rebuild's before anyone can ask for it. Its copy then looks the same whether it had kept it, or had freed it and filled it again from a stale node.

**No safe rule closes it.** In one run the late nodes have kept their copies. In another the shard had moved on, and they have filled empty copies from a node that missed the move.
Such a node reports no more than its log's end, which can be the same in both, and it has already overwritten the layout that would tell. Going on in the first run loses writes in the second.

Only keeping the rebuild's layout from those nodes would help. They read the same keys as all others, so the store would have to stay marked as lost until the last had been asked.
No shard could change its sync set meanwhile, and a node that never returns would hold them all.

A second reader checked this argument against the code, and found no gap for nodes that start on the earlier release. The evidence is destroyed by that release's code, which no fix here can change.
