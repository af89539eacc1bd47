# A far `GETSET` of a large, busy value can lose every time

Status: open for old values of over about 8 KB. Fixed otherwise.

**Found by** the tester of the fixes for Redis clients, as the rest of [an older bug](one-writer-starves-old-values.md).

**How it shows.** One client keeps writing a value of some kilobytes. Another, on a far node, sends a command that returns the old value, and gets `OVERLOADED`. Nothing is written.

**Cause.** The primary ran such a command only once it had lost an attempt for each 128 bytes, and a far client has no time for so many.

**Fix.** Each 50 ms that it has competed counts as a loss too. A far `GETSET` of 2,000 bytes had failed 4 times of 4, and then none.

**Why the rest stays.** Running it there after two losses was built. The logged old values then [made other shards' writes fail](contended-getset-spends-the-receipts.md).

**Tests.** `TestAFarCommandEarnsItsWayToThePrimaryByWaiting`, and `TestThePrimaryRunsACommandWithALargeOldValueThatKeepsBeingOvertaken`, which is expected to fail.
