# A lone intact member can wait for nodes that are gone

Status: open.

The manual admits it, and the tester of histories showed both forms. In a group of six or more, a member that has lost both others waits unless half of the shard's witnesses run.
And if a control member restarts before two members have vouched for it, and those die, the third waits. `status` says so in both cases, and names the command that ends the wait.

Both waits come from S10, and some such wait is forced. A store that has restarted may have forgotten a swap, and only the nodes that saw the swap know of it. If any two
disjoint sets of nodes may each swap, one before a restart and one after it, then a restore between them gives two primaries, because the second set sees just what it would
if the first had died. So the sets must meet. Two members may go on alone, which forces the second wait. And if one member could go on with one follower, then after
any restart of the store all nodes but one would have to answer. Half, rounded down, is the compromise.

One thing is left to try. A member that restarts while the others keep their quorum without it cannot have made the store forget, so it need record no restart.
That would confine the second wait to restarts of a majority. It needs the member to ask the others before it starts Raft, and to cast no vote until it has caught up.
Or, with Raft as it is, all members could show that they are still in the term of its last entry, which covers only a member that did not lead. Either would spare only two members that die before they have vouched, so neither was built.

A second reader found that this proves some wait, but not these two. A third reading closes that gap for the cases that the tests play, since the other side of each is promised too.

| The lone member would go on with | The nodes that are down | What those must be able to do |
|---|---|---|
| Two followers, in a group of eight | Two members and three followers | Go on after a restart of the store, as most of the nodes |
| One follower, in a group of six | Two members and two followers | The same |
| Every follower, after the whole store has restarted | Two members | Evict it before that restart, and on three hosts confirm writes |

In the first two, the store has not restarted yet, but nobody knows that it will not. `TestS10TwoMembersGoOnWithMostNodesAfterARestartOfTheStore` plays their other side. What is not forced is the second wait after a restart of a minority of the store, and the idea above remains untried.

A witness must save the intent, so one whose disk hangs counts as down. The tester of the protocol's fixes showed that with four hung disks of six. In the simulator `status` gives the same reason, and `TestP5OutlastsFourHungDisksOfSix` shows the wait.

`TestP5NeedsOnlyOneMemberAndTwoFollowers` and `TestP5OutlastsTwoMembersThatDieAsTheStoreRestarts` show it. `TestS10ALoneMemberWaitsForHalfOfTheNodes` and `TestAnOperatorVouchesForNodesThatAreGone` check what `status` says.
