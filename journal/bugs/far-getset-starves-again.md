# A far `GETSET` of a large, busy value could lose every time

Status: fixed, from feature level 5.

**Found by** the tester of the fixes for Redis clients, as the rest of [an older bug](one-writer-starves-old-values.md).

**How it shows.** One client keeps writing a value of some kilobytes. Another, on a far node, sends a command that returns the old value, and gets `OVERLOADED`. Nothing is written.

**Cause.** The primary ran such a command only once it had lost an attempt for each 128 bytes, and a far client has no time for so many.

**First fix.** Each 50 ms that it had competed counted as a loss too. A far `GETSET` of 2,000 bytes had failed 4 times of 4, and then none. Values of over about 8 KB still lost.
Running it there after two losses was built, and the logged old values then [made other shards' writes fail](contended-getset-spends-the-receipts.md).

**Fix.** From level 5, members drop a reply once its sender has it. So the second attempt [has the primary log the old value](../one-engine.md), and cannot lose. Below that level a server may have 32 KiB a second logged so, and 64 KiB at once.

**Tests.** `TestThePrimaryRunsACommandWithALargeOldValueThatKeepsBeingOvertaken`, and for level 4 `TestAFarCommandThatKeepsLosingIsServedBelowLevel5`.
