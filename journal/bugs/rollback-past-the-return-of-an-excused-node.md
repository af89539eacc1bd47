# A rollback past the return of an excused node loses its writes

Status: a limit that [no store survives](../../docs/guarantees.md#what-no-store-survives).

**How it shows.** A node has been silent for a minute, so the planner has [excused it](../what-a-recovery-waits-for.md#excusing-a-silent-node). Snapshots are taken. The node returns and becomes a member, and writes are confirmed. Then the control store and every node that saw the return are restored in place, and the returned node stays away. The others go on without those writes.
Release `6e8a7280` waited for that node. A node that was added after the snapshots has always been forgotten in this way.

**It is the price of not waiting for a dead follower.** In one run the follower is gone for good, and the power fails. In the other, the disks are saved at that moment and all start again. The follower returns and replaces a member, a write is confirmed, and the saved disks are put back. The nodes that answer have the same bytes in both. So one of three things must give.

| What gives | Price |
|---|---|
| The recovery waits for the follower. | Any follower that an autoscaler has ended stops a small group at the next loss of power. That was 9 trials of 9. |
| An excused node never becomes a member again without an operator. | Every machine that is down for over a minute needs an operator, and so does a region that comes back. |
| The write is lost. | This is the present rule. |

A second reader checked this, and looked for a rule between the last two rows. None keeps every write that the release kept, since the node need not even become a member: it is enough that it is fed a commit, which all others then forget.
One rule would save the test's run. It lets an excused node become a member only after a swap that *all* members have witnessed, so that a loss needs three restored disks. But a shard that has lost a member could then not use the node that an operator has just started, and would take no writes. It was not built.

**How narrow it is.** Before such a node becomes a member or a witness, the proposer waits for up to 1 s until every follower among the witnesses has saved its intent. A group of ten or more waits for one more than a recovery can do without. Any one of those that is not restored makes the recovery wait, and so does any node that has seen the later epoch. A wait with no limit would stop failovers beside a dead follower, and would not help if that one is restored too.

When the returned node comes back, it holds another history, and [saves its log](../../docs/recovery.md#overwritten-writes) before that is replaced.

**Tests.** `TestARollbackPastTheReturnOfAnExcusedNodeLosesItsWrites` shows the loss. `TestS10TheFollowersAreToldBeforeAnExcusedNodeJoins` shows that followers which were not restored prevent it.
