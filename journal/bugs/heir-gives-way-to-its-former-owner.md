# A new owner gave way to a former one that had gained another shard

Status: fixed. No release has it.

**Found by** tracing the last wrong keys of [the bug with drains](owner-change-reorders-writes.md).

**How it showed.** All nodes were starved, and frozen for 120 ms twice a second. In drains, 5 of 342,951 keys ended at the first of two confirmed writes, all within one second.
The trace showed that the second shard's former owner had answered its heir at once, because its own connection waited for a change of higher rank. It had got the same layout 7 ms later.

**Cause.** A change ranked by when each node learned of it. The first two shards are kept on different hosts, so one drain can make a node gain the first and lose the second. That is a chain, but it was broken like a circle.

**Fix.** A node that loses a shard ranks that change 0.3 s earlier. The same load then left none of 379,731 keys wrong. That alone proves little, since the bug had shown in one run of six.

**Cost.** None. If both nodes gain and lose shards in one layout, one of them still gives way.

**Test.** `TestAnHeirOutranksAFormerOwnerThatGainsAnotherShard`.
