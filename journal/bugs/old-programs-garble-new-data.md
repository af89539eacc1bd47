# Programs of 6e8a7280 garbled the data of level 5 in silence

Status: fixed.

**Found by** the tester of operations.

**How it showed.** Its archiver gave a lasting hash a field's old deadline. Its restore and its feeds put eight bytes of a deadline in front of a value. Its gateway called a list a string, and took a feed with one for an outage. It also refused an `MGET` of keys whose lifetimes were being renewed.

**Cause.** Nodes served callers of level 4, and kept only one of the five new forms from them. An archive with those forms still had format 3.

**Fix.** Nodes and gateways refuse a caller below level 5 at its greeting, and the code that served it is gone. A new archive has format 4. One that an earlier release began keeps its number, since no file of an archive changes.

**Test.** `TestACallerBelowTheOldestLevelIsRefused` and `TestAStoppedClusterOfAnEarlierReleaseStartsWhole`.

**Cost.** Those programs must be replaced before the upgrade. f1b2a065 refuses a new archive too.

**What else it ends.** No node serves below level 5 any more. So a shard can no longer get two primaries from [a restored control member](../tentative-configs.md) while the level is held at 4. The control members keep their rules for a store at level 4, since they must raise a stopped cluster from there.
