# Large rebuilds of a collection starved a long read

Status: fixed.

**Found by** the fix for [a rebuilt operand](replaced-operand-starves-long-read.md), of which it was what was left.

**How it showed.** A collection was replaced with tens of thousands of members during each of a read's eight tries. The read got `OVERLOADED`. Nothing was lost or wrong.

**Cause.** A clear drops the collection's tree in the active table, and later writes used its nodes again. So a pin needed a copy, which was made under the shard's lock and therefore ended at 4 MiB.

**Fix.** The pin keeps the root of the dropped tree, and later writes take new nodes in the table's index. The pin then finds an element by descending the tree. Nothing is copied, so a pinned read never starts again.

**Cost.** A rebuild under a long read adds its nodes to the table, which counts them and is flushed sooner.

**Tests.** `TestAReadOutlastsLargeRebuilds` and `TestOverlappingReadsEachKeepTheirOwnMoment`.
