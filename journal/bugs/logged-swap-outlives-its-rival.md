# A swap that only a dead leader had logged can replace the one that won

Status: fixed.

**Found by** the second reading of [the check-in's argument](../check-in-before-voting.md), and shown with three real members in one process. `6e8a7280` has it too, by reading.

**How it shows.** The leader of the control store logs a swap, and dies before another member has it. The other two store a rival swap of the same shard. One of them is then restored in place from before that, and starts with the old leader while the third stays away.
The old leader has the longer log, so it is elected, and its swap commits ahead of the restart. Its proposer reads that it has won, and waits for no vouches.
The shard then has two primaries, for as long as every node that saw the rival stays away from the store, as [when the store is resumed](store-goes-back-unnoticed.md). The simulator shows that step: the old primary vouches for a copy that lacks a confirmed write.

The swap need not be uncommitted. It is enough that no node has heard of it. The store can commit it, go back, store the rival once the nodes have vouched, and then be restored to the history that has the first swap. The simulator shows the same loss there.

**Cause.** A roll call guards a swap only until it is proposed, and Raft may commit it at any later time. A member that is paused between its roll call and its proposal, and a proposal that the network holds, are the same case.
More generally, vouches guard only new swaps. A node believes a config that it reads from a restarted store, although nothing shows that this config, and not a rival, took effect.

**Options.** The last was built.

| Option | Result, by reading |
|---|---|
| Make the swap conditional on the last restart | It already is. The swap lies before the new restart in the log. |
| Make it conditional on the term of its roll call | That covers the paused member only. The logged swap has the right term. |
| Drop uncommitted swaps at a check-in without a commit | A member cannot tell them from those that were served. A loss of power could then need a rebuild. |
| Let the proposer wait for vouches if a restart came before it heard of its win | The other members of its config read that from the store, and can take over from it. |
| Commit each swap in two steps: reserve the epoch for a config, and publish it after a new roll call | It closes the case of one restore only, since a published swap can go unheard too. It adds one call like the swap to every failover. That call took 207 and 259 ms in two failovers on separate machines, with members in five regions. Rivals must finish a reserved swap, an operator's override cannot, and a member that was away must count a reservation as the end of its config. |
| Hold the store at a check-in if its members' logs differ by a swap, until all have answered | A member that is destroyed at that moment then needs an operator. It misses a proposal in a paused member, and the two restores. |
| Treat a config as forgotten after a restart, until a node shows that it had taken effect | It should close both cases, and costs a failover no wait. |

**Fix.** From feature level 5, [a config is tentative](../tentative-configs.md) until it has taken effect, and a restarted store hides a tentative one.

**Test.** `TestASwapThatWasOnlyLoggedCannotReplaceOneThatWasStored`. It hands the swap to the leader's etcd directly, as a member does after the roll call. `TestASwapThatNobodyHeardOfDoesNotTakeEffectAfterItsRival` shows both cases in the simulator.
