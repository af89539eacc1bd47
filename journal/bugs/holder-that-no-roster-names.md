# A rebuild does not wait for a new member that no roster names

Status: fixed.

**Found by** reading the fix of [a wider loss](k6-unseen-holder.md), of which it is what is left. Its case among nodes of an earlier release [is fixed](holder-that-old-nodes-forget.md).

**How it would show.** An accepted loss promotes a new node with the primary while the others are down, and they confirm writes. The store and the primary's disk are lost, and the new node is down. `cascade recover` counts one lost disk, and drops those writes.

**Cause.** The others learn of a new node from the roster in an intent. An accepted loss promotes nodes without any intent.

**No rule closes it.** `recover` promises to need no flag when all of a shard's nodes answer and at most one has lost its disk. Take that run, after a power cut that cost `a` its disk.
In a second run the others are down from the same moment. A new node `x` joins, an accepted loss promotes `a` with it, and they confirm writes. Then the store and the disk of `a` are lost, and `x` is down.
The nodes that answer have not run since before `x` existed, so their disks are the same in both runs. A promotion cannot wait for them, since its purpose is to go on without them.

**Fix.** The nodes cannot tell, but the operator can. Unless a member has run throughout, `recover` lists the nodes that it knows, and refuses until it is given `--no-other-nodes`. A false statement is beyond the fault model.
I first let `--accept-loss` imply the statement. But an operator who knows of a lost node needs just that flag, and the shard must then skip the generations which that node may have used. So the two are separate.

**Cost.** A rebuild after a loss of power takes one more flag. With `--accept-loss` alone, every such shard starts a new generation, and its copies are installed afresh.

When `x` returns, its copy is of another history, so its writes are [saved first](../../docs/recovery.md#overwritten-writes).

**Test.** `TestAMemberThatNobodyHasHeardOfIsAskedAbout`, and `TestTheStoreIsRebuiltAfterEveryNodeRestarts` on real processes.
