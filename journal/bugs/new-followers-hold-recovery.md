# Restarted members wait for good beside new followers

Status: fixed.

A killed member now [proves that its disk is whole](../whole-disks.md), and needs no follower. After a loss of power the shard [waits for every member](lone-restarted-member-waits.md), whatever its followers hold.

A check of failovers on real processes found it. It killed all three members in a cluster's first second, and kept the one with the highest log from the control store. In 5 runs of 10, writes never
resumed, although two members had their disks and every follower answered. `status` said that too few intact copies answer. With 3 s of warm-up, one run passed.

A follower counts in a recovery (S9) only once its folder has recorded that it has caught up, which takes a freshness proof. If the members stop before that, no proof can come until one of them has
taken over. The simulator shows the same wait with followers that were emptied, and have every write again. The rule came with [the fix for empty witnesses](blind-witnesses.md).

The wait needs a third member that is down or cannot act, and ends when that one is back. A node that has never run before [now counts from the start](new-nodes-count-as-lost-disks.md). An emptied one does not.
Nor does a member that [stopped in order](shutdown-leaves-a-lone-member.md) need the followers.

Counting an emptied follower that has no proof would trade this wait for a loss. In one run two members are intact, and the followers have been refilled to the end of their logs.
In another those two were restored to an older point, and the followers, which had witnessed later commits, were emptied and refilled just that far. Both look the same, and only a proof says that a refill has reached the end.

A second reader checked that argument. It holds if the third member is silent, and the members stopped before the primary had heard of the emptied followers. It does not cover two other cases:

- **The third member answers with a higher log, and cannot reach the store.** Nothing need be guessed then. A member that can reach the store now [copies that log's tail](highest-log-that-cannot-act-holds-recovery.md) and takes over.
- **The primary has spoken to the emptied follower.** Its commit position at that time is at least all that the follower had ever witnessed. The follower could report that position, and count at once, before its refill has ended.
  A member would have to hold it. The wait would then need a stop within a round of the follower's start. That was not built.

`TestP5HoldsWhenMembersRestartBesideNewFollowers` checks it.
