# Newcomers from a merged group counted as lost disks

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** The power and the control store were lost while the nodes of a closed group copied their new group's shards. That group's members started only after a first `cascade recover`.
Every node then ran with its own disk, but each later run asked for `--accept-loss`.

**Cause.** These nodes had freed other copies, so their empty ones counted only while the layout called them newcomers. The planner ends that when a group needs them, as it did while the members were down.
The evidence of a refused run showed each of them as intact, and as a newcomer in the rebuild's basis but not in the current layout.

**Fix.** A node that is arriving in the basis counts as arriving for the whole rebuild, if the cluster was wholly upgraded and the node runs this release. That also covers a move that the planner calls off.

**Why no lost disk can pass.** Arriving excuses only a copy that is empty or refilled. A copy can lack what its node acknowledged in three ways:

- The folder was lost, damaged or copied. The node is then not intact, which is still required.
- The node acknowledged it from another folder. The seats show that, and are still checked.
- The node freed the copy. It saved the layout that took the shard away first, and offers that to the store before it is sealed. So the basis is at least as new, and names the nodes that the shard went to.
  No copy is judged unsealed. An earlier release makes no such offer, which is why the rule leaves it out.
  The store turns an offer down only from a node that it has registered at a third address, which marks a copy of the cluster.

A node that the last remembered config or an intent names is [still never excused](planner-excuses-an-emptied-joiner.md). And the basis is the layout that the store held when the rebuild began, or when a late node replaced it.
So the rule excuses only what the old one did before the planner's first step.

**Cost.** None. If the basis itself no longer shows the nodes arriving, [the flag is still asked for](new-copies-count-as-lost-disks.md).

**Test.** `TestNodesThatWereArrivingWhenARebuildBeganHaveLostNoDisk`. On real processes the tester's script asked for the flag in 7 runs of 7 before the fix, and in none of 3 after it.
