# A primary whose disk hangs on a read is not replaced

Status: fixed.

**Found by** the tester of the core, with the delays of `--faults` on five nodes. No real device was hung.

**How it showed.** Four clients incremented keys that were not in memory. No write was confirmed for the 30 and 75 s that were watched, the primary stayed, and `cascade status` said "Healthy". No data was lost, and c8817e44 does the same.

With the whole disk hung, one blind put to any shard of that primary ended the wait in under 4 s. With only its reads hung, the increments waited all 30 s although others put.

**Cause.** `client.submit` parks a write outside the core until its rows are fetched, with no time limit. The write never reaches the log, so no sync is owed, and only an owed sync counts as a hung disk. The connection's later writes to that shard wait behind it.

**Fix.** The state counts the reads that wait for the device, and notes when one last ended. After 2 s with no end the disk hangs, as it does after 2 s with no sync, and the same rule makes the primary give way. `cascade status` names it.
Measuring at the file, and not at the waiting write, tells a hung device from a busy one: a write that visits a thousand cold members can wait seconds while reads end all the time.
A node whose own reads hang takes over from no slow primary. So reads that hang everywhere cost at most one handover for each node, which is how that node finds out.

**Left.** An orderly stop can wait for a hung read. One read that hangs while others end [was fixed later](one-hung-read-goes-unnoticed.md).

**Tests.** `TestAPrimaryWhoseReadsHangIsReplaced` on real processes, and the stories `TestAPrimaryWhoseReadsHangGivesWay` and `TestReadsThatHangOnEveryMemberMoveNoShard`.
