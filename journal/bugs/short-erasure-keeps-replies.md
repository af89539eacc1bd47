# A write's reply outlasts an `--erase-within` of under 18 minutes

Status: open.

**Found by** the comparison of the manual with its earlier promises, as what is left of [a wider bug](replies-outlast-erase-within.md).

**How it shows.** A reply can hold data, such as a popped member or a value that a transaction read and deleted. Every copy keeps it for three to six minutes, and then until its next purge. A takeover starts those minutes again. The setting may be as low as 10 s, and is promised for any deleted value.

**Why no fix keeps both.** A repeat under the same request id within two minutes is promised the first reply, also after a failover or a loss of power. So the disks must have that reply for those minutes, and no shorter setting can hold.
Between three and 18 minutes the delay is not forced. It comes from the chunks in which receipts are stored, and from the three purges in each span. No fix was tried for that range.

Two more remainders come from earlier releases, and have no test. The last member that such a release [trimmed from a large sorted set](trimmed-member-stays-in-its-head.md) stays until the set is trimmed again. Below feature level 3, the log that a moved copy takes along starts its time again.

**Test.** `TestAReplyLeavesWithinTheShortestTimeForErasure` is expected to fail. It requires that the reply is gone after six minutes.
