# A member's absence beside a dead node stops a small group, if the store cannot speak for it

Status: a limit, for a dead node's first minute and in a group of three. After that minute the node [is excused](../what-a-recovery-waits-for.md), and `--no-snapshot-restores` ends the wait in any case. The rest of this page is about the limit.

**Found by** the author of [the fix for resumed members](members-resumed-together.md), whose cost it is. Release `c8817e44` went on.

**How it shows.** A node of a small group is down. A member's machine then seems to have been away: it was suspended, or its wall clock stepped 2 s ahead. The control store is down, or a control member restarts or loses time before that member has confirmed its config. The shard stops until the dead node starts or is given up, or until a store that was only out of reach answers again.
One such member is enough in a group of under six, and two in a group of under ten.

**Why it stays.** In a second run, the member's machine is saved with the store. It changes the sync set with that node as its witness and joiner, and confirms a write. The node stops, and the saved machines are resumed. Those that answer have the same state, clocks and messages in both runs. In the second the silent node is an intact member, so P1 forbids going on. `TestS19AResumedSecondaryAnswersNoPrimaryThatItHasDeposed` plays such a run.

**Test.** `TestAMembersAbsenceBesideADeadNodeStopsNoShard` and `TestAMembersAbsenceBesideAnEvictedNodeStopsNoShard` are expected to fail. `TestAnOperatorVouchesForMembersThatWereAwayAsTheStoreRestarted` takes the way out on real processes.
