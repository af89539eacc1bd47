# A lone intact member can wait for nodes that are gone

Status: open. [`--no-snapshot-restores`](../what-a-recovery-waits-for.md#without-restores) ends the wait.

The manual admits it, and the tester of histories showed both forms. In a group of six or more, a member that has lost both others waits unless half of the shard's witnesses run.
And if a control member restarts before two members have vouched for it, and those die, the third waits. `status` says so in both cases, and names the command that ends the wait.

Both waits come from S10, and some such wait is forced. A store that has restarted may have forgotten a swap, and only the nodes that saw the swap know of it. If any two
disjoint sets of nodes may each swap, one before a restart and one after it, then a restore between them gives two primaries, because the second set sees just what it would
if the first had died. So the sets must meet. Two members may go on alone, which forces the second wait. And if one member could go on with one follower, then after
any restart of the store all nodes but one would have to answer. Half, rounded down, is the compromise.

A restart of one control member of three can make the store forget. Let it commit a swap with the second while the third lags, and then go back. It elects the third, and the swap is gone although those two ran on. So a member may leave its restart unrecorded only if it shows that its new vote has decided nothing.

That was built as a trial. A member recorded no restart if it had applied an entry of its own, and all the others were then serving in the term that its log ended in. A majority of them would not do, since a deposed leader can still be in that term. On three embedded members:

| Who restarted | Restarts recorded |
|---|---|
| A follower | 0 of 4 |
| The leader, with an election while it was away | 4 of 4 |
| Two members | 4 of 4 |

It was not kept. It does nothing for a leader that dies, and spares only two members that die before they have vouched. It would also hide a rollback that is caught today: a member that goes back, votes and is killed before its record would find its own term at the next start. That needs one more durable mark in the folder, and was not built.

A second reader found that this proves some wait, but not these two. A third reading closes that gap for the cases that the tests play, since the other side of each is promised too.

| The lone member would go on with | The nodes that are down | What those must be able to do |
|---|---|---|
| Two followers, in a group of eight | Two members and three followers | Go on after a restart of the store, as most of the nodes |
| One follower, in a group of six | Two members and two followers | The same |
| Every follower, after the whole store has restarted | Two members | Evict it before that restart, and on three hosts confirm writes |

In the first two, the store has not restarted yet, but nobody knows that it will not. `TestS10TwoMembersGoOnWithMostNodesAfterARestartOfTheStore` plays their other side.

A node that has been [excused](../what-a-recovery-waits-for.md#excusing-a-silent-node) is no witness when it returns, until a primary has stored that. So a member that loses both others meanwhile waits too, which release `6e8a7280` did not. `TestS10ExcusedNodesWitnessNoSwap` shows it.

A witness must save the intent, so one whose disk hangs counts as down. The tester of the protocol's fixes showed that with four hung disks of six. `status` then says that the nodes answer but have not saved the change, and `TestP5OutlastsFourHungDisksOfSix` shows the wait.

**Narrowed.** A restart of the store now means that a control member started while the others had no majority without it. One member of three that restarts beside two which run on [no longer counts](../check-in-before-voting.md). The first wait, for half of the witnesses, is unchanged.

`TestP5NeedsOnlyOneMemberAndTwoFollowers` and `TestP5OutlastsTwoMembersThatDieAsTheStoreRestarts` show it. `TestS10ALoneMemberWaitsForHalfOfTheNodes` and `TestAnOperatorVouchesForNodesThatAreGone` check what `status` says.
