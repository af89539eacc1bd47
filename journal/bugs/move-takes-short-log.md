# A move cut a change feed's past down to that of one follower

Status: fixed.

**Found by** the review of the journal, which admitted it.

**How it showed.** After a move, a `Watch` got `TRIMMED` for a position that the shard's old members had held until then.

**Cause.** A new copy took the log of its donor, which is a follower. If that had lately been rebuilt from a snapshot, it had almost none.

**Fix.** A region's first three new copies also ask its secondaries where their logs start, and take the longest. One is enough, since a feed asks every copy. The messages are the existing ones.
The primary and far members [are asked too](move-leaves-the-primarys-log.md).

**Cost.** Those copies make up to three more short connections for each shard, and wait up to 2 s for each that is silent. The secondaries keep that shard's log for 15 s, so their disks take that much more of its writes.

**Tests.** `TestWatchResumesFromBeforeAMove` now empties the donor first, and `TestTheLongestPastIsChosen`.
