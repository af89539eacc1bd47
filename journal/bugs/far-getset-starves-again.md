# A far `GETSET` of a large, busy value can lose every time

Status: open.

**Found by** the tester of the fixes for Redis clients, as the rest of [an older bug](one-writer-starves-old-values.md).

**How it shows.** One client keeps writing a value of some kilobytes. Another, on a far node, sends a command that returns the old value, and gets `OVERLOADED`. Nothing is written.

**Cause.** The primary runs such a command only once it has lost an attempt for each 128 bytes, and a far client has no time for so many.

**Why it stays.** Running it there after two losses was built. The logged old values then [made other shards' writes fail](contended-getset-spends-the-receipts.md).

**Test.** `TestThePrimaryRunsACommandWithALargeOldValueThatKeepsBeingOvertaken`, which is expected to fail.
