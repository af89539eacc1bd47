# A large group goes back past a new member that no follower saw

Status: a limit that [no store survives](../../docs/guarantees.md#what-no-store-survives).

This is what is left of [a wider loss](rollback-past-a-silent-member.md) in a group of ten nodes or more. The control store and two members are restored to before a follower joined them, and that one stays away. No answering follower has a trace of the change, because they were cut off or have gone back too. The old members go on without the new one's writes.

**Narrowed.** A silent node is now waited for if any intent names it, also in a large group.

A plain loss of power just after the change was enough too, under 20 seeds of 20. So a swap that adds a member now waits, for up to 1 s, until more followers have saved its intent than a recovery can do without: 28 in a group of 63. `TestS10ALargeGroupWaitsForAMemberThatHadJustJoined` shows that.
Every follower then saves its intents once more for each such swap. In `TestSlice`, the gap after a primary's death grew from 0.99 s to 1.03 s with 86 shards, and from 1.05 s to 1.2 s with 1,024.

**Tried.** The same wait with no limit was built. The story of this bug then admits no new member, and so loses nothing. But `TestS12TheOneRecruitThatWorksIsFoundAmongMany` failed: with hung disks on 11 followers of 12, a shard never replaced its dead member, though three sound nodes were left. Nor would it end the bug. If the followers are restored too, no rule for swaps leaves a trace, and only the second row below helps.

**The rest is a choice between two promises.** In one run, all power fails and one follower is destroyed. In another, the members and the store are saved at that moment, and are cut off with that follower. It joins, a write is confirmed, all power fails, and the saved disks are put back. The nodes that answer have the same bytes in both. So one of three things must give.

| What gives | Price |
|---|---|
| The swap in the second run waits for half of the followers. | Every failover stops while most followers are cut off, against P5, and each pays a trip to the median follower. |
| The recovery waits for every follower, as it does in a [small group](power-loss-waits-for-a-dead-follower.md). | If one node in a hundred stays down after a loss of power, 45% of the groups with 60 followers wait for an operator. |
| The write is lost. | It takes three restored disks, a silent new member, and followers that saw nothing. This is the present rule. |

`TestARollbackPastAnArrivalThatNoFollowerSawLosesItsWrites` is expected to fail.
