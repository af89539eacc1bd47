# A rebuild does not wait for a new member that no roster names

Status: open.

**Found by** reading the fix of [a wider loss](k6-unseen-holder.md), of which it is what is left. It was not shown on real processes.

**How it would show.** A primary confirms writes with a new node while the others are down. The store and the primary's disk are lost, and the new node is down. `cascade recover` counts one lost disk, and drops those writes.

**Cause.** The others learn of a new node from the roster in an intent. A node of an earlier release saves no roster, and an accepted loss promotes nodes without any intent.

**No rule closes it.** `recover` promises to need no flag when all of a shard's nodes answer and at most one has lost its disk. Take that run, after a power cut that cost `a` its disk.
In a second run the others are down from the same moment. A new node `x` joins, an accepted loss promotes `a` with it, and they confirm writes. Then the store and the disk of `a` are lost, and `x` is down.
The nodes that answer have not run since before `x` existed, so their disks are the same in both runs. A promotion cannot wait for them, since its purpose is to go on without them.

With nodes of an earlier release the two runs differ only in a roster, which those do not save. A primary of that release sends none. One of this release could name no new witness until
the old ones were upgraded. But a node that was added during an upgrade could then not help a member that has lost both others. That case ends with the upgrade.

When `x` returns, its copy is of another history, so its writes are [saved first](../../docs/storage.md#overwritten-writes).

**Test.** `TestAMemberThatNobodyHasHeardOfIsWaitedFor` is expected to fail. Its scene is the first run too.
