# A rebuild does not wait for a new member that no roster names

Status: open.

**Found by** reading the fix of [a wider loss](k6-unseen-holder.md), of which it is what is left. Its case among nodes of an earlier release [is fixed](holder-that-old-nodes-forget.md).

**How it would show.** An accepted loss promotes a new node with the primary while the others are down, and they confirm writes. The store and the primary's disk are lost, and the new node is down. `cascade recover` counts one lost disk, and drops those writes.

**Cause.** The others learn of a new node from the roster in an intent. An accepted loss promotes nodes without any intent.

**No rule closes it.** `recover` promises to need no flag when all of a shard's nodes answer and at most one has lost its disk. Take that run, after a power cut that cost `a` its disk.
In a second run the others are down from the same moment. A new node `x` joins, an accepted loss promotes `a` with it, and they confirm writes. Then the store and the disk of `a` are lost, and `x` is down.
The nodes that answer have not run since before `x` existed, so their disks are the same in both runs. A promotion cannot wait for them, since its purpose is to go on without them.

Waiting in both runs would make every rebuild after a power cut need `--accept-loss`, even with all disks whole, since two new nodes can be promoted as well. The flag would then tell the operator nothing.
So `recover` goes on, but does not say "without loss" unless a member has run throughout. It names the earlier `--accept-loss` that it cannot rule out, which the operator knows of.

When `x` returns, its copy is of another history, so its writes are [saved first](../../docs/storage.md#overwritten-writes).

**Test.** `TestAMemberThatNobodyHasHeardOfIsWaitedFor` is expected to fail. Its scene is the first run too.
