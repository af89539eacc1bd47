# A recovery waited for a member that was removed

Status: fixed.

**Found by** one of about 160,000 new seeds of `TestRandomExcuses`.

**How it showed.** Both members of a sync set of two had restarted, and one of them had been removed from the cluster. The other waited for its answer, although it ran. No write was lost.

**Cause.** The planner lets a node go once the shard is said to take writes without it. That word can be out of date, and the sync set then lists a node that the layout lacks. Every node drops the frames of a node that is not in its layout, so that member was silent for good.
The first guess was that `reviewRecovery` never repeated its inquiry. It did not, but only because a repeat waits for a pong, and the pongs were dropped too.

**Fix.** A node that is being removed stays in the layout while some sync set is known to list it. A removed one that turns out to be listed is being removed again, and so is admitted.

| Option | Why it was not taken |
|---|---|
| A recovery does not wait for a removed member. | Only that member can show that the other's disk has gone back, and `cascade remove` accepts no loss. |
| Nodes hear whoever a config lists. | Only the layout has that node's address. |

**Tests.** `TestARemovedNodeIsHeardWhileASyncSetListsIt` has the rule, and `TestARemovedMemberThatRunsHoldsUpNoRecovery` the recovery.
