# A rebuild does not wait for a new member that no roster names

Status: open.

**Found by** reading the fix of [a wider loss](k6-unseen-holder.md), of which it is what is left. It was not shown on real processes.

**How it would show.** A primary confirms writes with a new node while the others are down. The store and the primary's disk are lost, and the new node is down. `cascade recover` counts one lost disk, and drops those writes.

**Cause.** The others learn of a new node from the roster in an intent. A node of an earlier release saves no roster, and an accepted loss promotes nodes without any intent.

**What is left.** The nodes that answer are the same as if the new node had never existed. The first case ends with the upgrade. No fix was tried for the second.

**Test.** `TestAMemberThatNobodyHasHeardOfIsWaitedFor` is expected to fail.
