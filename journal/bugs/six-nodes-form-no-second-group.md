# With no followers, six nodes may form no second group

Status: open.

**Found by** the comparison of the manual with its earlier promises. It is the cost of [keeping a shard's need for three disks](../hosts-that-count.md). Release `c8817e44` promised that nodes which fill one more group form it.

**How it shows.** At feature level 4, a cluster with `--followers 0` grows one node at a time. Its second group forms at eight nodes, and not at six, so each node holds more shards than planned.

**Why it stays.** Its shards need three disks from the fourth node on. In groups of three they would either go back to two disks unasked, or [stop at each restart](moved-shard-needs-all-three-hosts.md). `cascade rebalance --followers 0` is the operator's word for the first.

**Test.** `TestNodesThatFillASecondGroupOfThreeFormIt` is expected to fail, and requires the second group at eight nodes.
