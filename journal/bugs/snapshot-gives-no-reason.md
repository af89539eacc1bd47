# A snapshot did not say why it was needed

Status: fixed. The [seven snapshots at full size](../open-questions-at-full-size.md) stay unexplained, since their logs cannot tell.

**Found by** reading the logs of a power loss at full size, in which seven followers installed a snapshot of one shard. Nothing showed whether they had fallen behind or diverged.

**Cause.** The event named only the donor. A copy that is behind the start of its parent's log is never compared with it by hash.

**Fix.** The event names the need, and the copy's position and epoch before and after. If those two points cannot be of one history, it is logged as an error. The simulator fails any run with such a snapshot, or with one that gives no reason.

**What is left.** Two histories that differ within one epoch, and only below the start of every log, cannot be compared. The snapshot replaces that copy all the same.

**Repeated.** On one machine, 63 nodes with 8 shards were all killed five times under load. Every check passed, and no node took a snapshot or found a damaged copy. A kill keeps the page cache, so that is no real loss of power.

**Cost.** None.

**Test.** `TestASnapshotSaysWhyItWasNeeded`.
