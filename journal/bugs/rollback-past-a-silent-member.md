# A rollback past the arrival of a silent member lost its writes

Status: fixed. [The case of a killed member](rollback-past-a-killed-member.md) has a file of its own.

**Found by** asking who says which members a recovery must hear. The store and the members' own disks say so, and both can go back. The tester of known bugs then showed it on real processes.

**How it showed.** Of four nodes, c died and d took its place. After a loss of power, a, b and the store were restored to before that, and d started late. All of a, b and c answered, and went on without the writes on d's intact disk.

**Cause.** Once all members had vouched for a restarted store, a swap went ahead. Their word is worth nothing if they have gone back with it. The followers got only 2 s.

| Option | Verdict |
|---|---|
| Hear every node | One dead follower of sixty would need an operator after each loss of power. That is why nothing was built at first. |
| Hear half of the followers | In a group of five, the one that answers may have been down during the change. |
| Hear all but fewer than half of the witnesses less the members | Chosen. It is every node in a group of under ten, and all but 27 in one of 63. |

**Fix.** Rule S10 asks that of a proposer with no proof of its disk, with no time limit. A follower that has vouched for the store since its restart counts as heard, so a restart of long ago costs only 2 s.

The first version still lost the write under 6 seeds of 100. The new member answered, but had lost power before it saved its epoch, so it vouched for the store. Only its log showed the write, past its last known commit. So such a proposer also [fetches the rest of a follower's longer log](power-loss-during-a-join-demands-accept-loss.md) (`TestS10ARecoveryHeedsAJoinersLongerLog`).

A rebuild of the control store had the same hole with `--members-stopped`, and now follows the same rule (`TestASmallGroupsRebuildHearsEveryFollowerUnlessEveryDiskHasAProof`). There the way out is to start the follower, with an empty folder if need be.

**Cost.** After a loss of all power, a group of under ten nodes waits for a dead follower until it starts or is removed. `cascade status` says so. [That wait](power-loss-waits-for-a-dead-follower.md) is an open bug of its own.

**What is left.** In a large group, [a change that no answering follower has seen](rollback-that-no-follower-saw.md) looks just like dead followers, from which such a group must recover by itself. `TestARollbackPastAnArrivalThatNoFollowerSawLosesItsWrites` shows that.

**Tests.** `TestS10ARollbackPastTheArrivalOfASilentMemberWaitsForIt`, `TestS10ASmallGroupHearsEveryFollowerAfterALossOfPower`, `TestS10ALargeGroupRecoversWithoutItsDeadFollowers` and `TestS10AFollowerThatHasVouchedIsNotWaitedFor`.
