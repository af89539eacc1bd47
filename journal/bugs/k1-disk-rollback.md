# A restored member took over alone, and erased confirmed writes

Status: fixed.

The manual admitted it, and the tester of the admitted limits showed it. A member's volume was restored in place, and it started a few seconds before the other two. The shard's
last 0.3 s were lost, or all 8 s in which the members had reached neither their followers nor the store.

One disk could recover a shard, and its witnesses hear of a commit only after the client.

A restarted member now recovers only if every member answers, or one can prove that its disk is whole. Otherwise it says that it waits, and `cascade recover` lets that one run of it go on.
[The journal of witnesses](../witnesses.md#one-disk-is-not-enough) shows that something had to give, and what else was tried.

The cost is [a wait](lone-restarted-member-waits.md). The first fix took the word of any two disks, which missed [two that go back together](two-disks-go-back.md).

`TestS9ALoneRestartedMemberWaitsForTheOthers` shows it, and `TestRollingBack` now also takes one disk back with no witness at all.
