# A long read failed while one of its collections kept being rebuilt

Status: fixed for a collection that is rebuilt with up to 4 MiB in memory.

**Found by** the tester of clients.

**How it showed.** A set of 300 was deleted and filled again every 20 ms. Every `SDIFF` of a set of 200,000 and that one got `STALE`.

**Cause.** A read pins its position, and writes leave the pin each element that they replace. Clearing a collection drops all its elements in memory at once, and so voided the pin. The read gave up after eight tries.

**Fix.** Before a clear, the pin gets a copy of what the active table had of that collection. That is made while the write is applied, so it ends at 4 MiB, which is some tens of thousands of members.
A read that meets such a large rebuild in each of its eight tries is [still shed](large-rebuilds-starve-a-long-read.md) with `OVERLOADED`, and the message names the cause.

**Cost.** A deletion copies up to 4 MiB for each long read of that collection that is under way.

**Test.** `TestAReadOutlastsACollectionThatKeepsBeingReplaced`.
