# Old nodes that come late to a rebuild make it ask for `--accept-loss`

Status: open.

**Found by** trying [the fix of a loss](old-nodes-refill-from-a-stale-layout.md), whose cost it is.

**How it shows.** A first `recover` runs while one group, of an earlier release, is down. The group then starts with all its disks, and the second run still asks for the flag. With it, nothing is lost.

**Cause.** Such a node replaces its layout with the rebuild's before anyone can ask for it. Its copy then looks the same whether it had kept it, or had freed it and filled it again from a stale node.

**What is left.** The store could stay marked as lost for such nodes until `recover` has asked each for its layout. They could then not use the shards that are already rebuilt. That was not tried.

**Test.** `TestLateNodesOfAnEarlierReleaseNeedNoFlag` is expected to fail.
