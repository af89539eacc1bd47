# Large rebuilds of a collection can starve a long read

Status: open.

**Found by** the fix for [a rebuilt operand](replaced-operand-starves-long-read.md), of which it is what is left.

**How it shows.** A collection is replaced with tens of thousands of members during each of a read's eight tries. The read gets `OVERLOADED`. Nothing is lost or wrong.

**Cause.** A clear drops the collection's tree in the active table, and later writes use its nodes again. So a pin needs a copy, which is made under the shard's lock and therefore ends at 4 MiB.

**Why it is not fixed.** A copy without a bound would let each long read stall its shard's writes and double the table's memory. A table that never reuses a cleared node while it is pinned would need no copy, but its index has one node for each key. That was not built.

**Test.** `TestAReadOutlastsLargeRebuilds` is expected to fail.
