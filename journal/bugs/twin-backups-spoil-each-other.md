# Two backups that started together left one that could not be restored

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** Both ended well, and a shard's file was damaged, in 3 pairs of 20.

**Cause.** Each found the place empty, and both wrote the same names.

**Fix.** The first manifest is written only if there is none. Where a bucket ignores that, the [claims](../fencing-backups.md) decide.

**Cost.** None beyond that of the claims.

**Test.** `TestAFaultAtAnyCallToTheStorageLeavesTheResultExact`, with calls that are overtaken.
