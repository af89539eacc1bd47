# A long read failed while one of its collections kept being rebuilt

Status: fixed.

**Found by** the tester of clients.

**How it showed.** A set of 300 was deleted and filled again every 20 ms. Every `SDIFF` of a set of 200,000 and that one got `STALE`.

**Cause.** A read pins its position, and writes leave the pin each element that they replace. Clearing a collection drops all its elements in memory at once, and so voided the pin. The read gave up after eight tries.

**Fix.** A clear leaves the pin what the active table had of that collection. That was a copy of up to 4 MiB at first, and is now [the dropped tree itself](large-rebuilds-starve-a-long-read.md).

**Test.** `TestAReadOutlastsACollectionThatKeepsBeingReplaced`.
