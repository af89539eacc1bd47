# All three members wait for dead followers, if the store restarted during a swap

Status: open. [`--no-snapshot-restores`](../what-a-recovery-waits-for.md#without-restores) ends the wait.

**Found by** the tester of the core's fixes, on real processes, in two runs of two. It is a cost of [the fix for unheard wins](unheard-win-is-forgotten.md).

**How it shows.** The control store restarts while a swap that adds a joiner is under way, to replace a member that then restarts. The joiner and other followers die, so that half of the group is silent, or two nodes of five. The shard then serves nothing until one of them starts or is given up, although every member runs. `cascade status` names them.

**Why it stays.** In a second run the swap lands, the joiner takes over with those followers and confirms a write, and the store is restored. The members see the same in both runs, and in the second the silent nodes hold a confirmed write. `TestS10AnUnheardWinMayHaveSeatedAJoiner` plays that run.

**Narrowed.** A restart of the store now means that a control member started while the others had no majority without it. One member of three that restarts beside two which run on [no longer counts](../check-in-before-voting.md).

**Test.** `TestThreeMembersGoOnWithoutTheFollowersOfAnUnsettledSwap` is expected to fail.
