# A write's reply outlasted an `--erase-within` of under 11 minutes

Status: fixed, by refusing such a setting.

**Found by** the comparison of the manual with its earlier promises, as what is left of [a wider bug](replies-outlast-erase-within.md).

**How it shows.** A reply can hold data, such as a popped member or a value that a transaction read and deleted. Every copy keeps it for up to three and a half minutes, and then until its next purge. A takeover starts those minutes again. The setting could be as low as 10 s, and was promised for any deleted value.

**Why no fix keeps both.** A repeat under the same request id within two minutes is promised the first reply, also after a failover or a loss of power. So the disks must have that reply for those minutes, and no shorter setting can hold.

**What was tried.** Between three and 18 minutes the delay was not forced. [More frequent empty entries](replies-outlast-erase-within.md) were built and kept, and reach 11 minutes. The rest is the two thirds of the setting that a purge may take to come and to finish.
To close that, a purge would have to follow each of those entries, and so rewrite a node's changed files every 30 s. That was not built.

**The fix.** A node refuses a setting of under 11 minutes. Tests need purges within seconds, so `CASCADE_TEST_SHORT_ERASURE=1` in a node's environment lowers that bound to 10 s.

**What remains** is a member that a release before feature level 4 [left in a large sorted set's head](trimmed-member-stays-in-its-head.md). It goes with any write of the set, and the manual lists it as not covered.
For a set that nobody writes, a primary would have to walk all its keys and log a write of each such head, which would change the key's version. That was not built.

**Tests.** `TestAnErasureThatCannotBeKeptIsRefusedOutsideTests`, and `TestAReplyLeavesWithinTheShortestTimeForErasure`.
