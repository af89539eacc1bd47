# A swap that only a dead leader had logged can replace the one that won

Status: open.

**Found by** the second reading of [the check-in's argument](../check-in-before-voting.md), and shown with three real members in one process. `6e8a7280` has it too, by reading.

**How it shows.** The leader of the control store logs a swap, and dies before another member has it. The other two store a rival swap of the same shard. One of them is then restored in place from before that, and starts with the old leader while the third stays away.
The old leader has the longer log, so it is elected, and its swap commits ahead of the restart. Its proposer reads that it has won, and waits for no vouches.
The shard then has two primaries, for as long as every node that saw the rival stays away from the store, as [when the store is resumed](store-goes-back-unnoticed.md). That last step is by reading.

**Cause.** A roll call guards a swap only until it is proposed, and Raft may commit it at any later time. A member that is paused between its roll call and its proposal, and a proposal that the network holds, are the same case.

**Options.** None is built.

| Option | Result, by reading |
|---|---|
| Make the swap conditional on the last restart | It already is. The swap lies before the new restart in the log. |
| Make it conditional on the term of its roll call | That covers the paused member only. The logged swap has the right term. |
| Drop uncommitted swaps at a check-in without a commit | A member cannot tell them from those that were served. A loss of power could then need a rebuild. |
| Let the proposer wait for vouches if a restart came before it heard of its win | The other members of its config read that from the store, and can take over from it. |
| Commit each swap in two steps: reserve the epoch for a config, and publish it after a new roll call | It should close the bug. It adds a commit to every failover, a stored form and a feature level, and rivals must finish a reserved swap. |

**What to do.** Start a restored control member with an empty folder, or start every other member first.

**Test.** `TestASwapThatWasOnlyLoggedCannotReplaceOneThatWasStored`. It hands the swap to the leader's etcd directly, as a member does after the roll call.
