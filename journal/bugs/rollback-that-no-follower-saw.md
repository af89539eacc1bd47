# A large group goes back past a new member that no follower saw

Status: open, and [beyond the fault model](../../docs/guarantees.md#what-goes-undetected).

This is what is left of [a wider loss](rollback-past-a-silent-member.md) in a group of ten nodes or more. The control store and two members are restored to before a follower joined them, and that one stays away. No answering follower has a trace of the change, because it came in the last second or they were cut off. The old members go on without the new one's writes.

**Narrowed.** A silent node is now waited for if any intent names it, also in a large group.

**The rest is a choice between two promises.** In one run, all power fails and one follower is destroyed. In another, the members and the store are saved at that moment, and are cut off with that follower. It joins, a write is confirmed, all power fails, and the saved disks are put back. The nodes that answer have the same bytes in both. So one of three things must give.

| What gives | Price |
|---|---|
| The swap in the second run waits for half of the followers. | Every failover stops while most followers are cut off, against P5, and each pays a trip to the median follower. |
| The recovery waits for every follower, as it does in a [small group](power-loss-waits-for-a-dead-follower.md). | If one node in a hundred stays down after a loss of power, 45% of the groups with 60 followers wait for an operator. |
| The write is lost. | It takes three restored disks, a silent new member, and followers that saw nothing. This is the present rule. |

`TestARollbackPastAnArrivalThatNoFollowerSawLosesItsWrites` is expected to fail.
