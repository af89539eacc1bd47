# A killed member's proof let a restored store drop its successor's writes

Status: fixed, from feature level 4 on.

**Found by** looking for the mistake of [a wider loss](rollback-past-a-silent-member.md) elsewhere. The tester of the fixes to recovery then showed it on real processes, in six runs of six. On three nodes whose sync set had two members, the store and one restored member were enough, and 115 of 309 writes were lost.

**How it showed.** The member c is killed, and d takes its place. The two other members and the control store are then restored to before that, and d stays away. If c's machine has run on, c recovers the shard, and the writes on d's intact disk are dropped. Any follower that saw the change prevents it. By the code, a member that was only cut off, and never heard of its eviction, does the same.

**Cause.** The note of c proves that it holds all that it acknowledged, and so it did not hear the followers. It does not prove that the config is the last. For that it took the vouches of the other members, which named only their nodes. A restored disk vouches as readily as any.

| Option | Verdict |
|---|---|
| Every recovery hears the followers | A kill of all processes would need an operator for one dead follower, and a member that was only cut off would still lose the writes. |
| A member with no proof hears the followers before it vouches | It slows every recovery from a loss of power, and one stuck shard would withhold the vouch from all others. |
| A vouch names the runs that it speaks for | Chosen. |

**Fix.** A node names its present run, and each listed one that its note proves whole. A swap goes ahead unasked only if every listed run is named. Otherwise the proposer counts the nodes that are silent or may have gone back. If those could have witnessed a swap, or an intent names a silent one, it waits for the silent ones. That holds for a running proposer too, which now also fetches a longer log.

A new mixture of faults then lost writes in three more ways, and each is closed.

- A *follower* that had witnessed the swap went back with the store, and spoke for a silent member. A witness now says whether it has run on since its last proof, and a rebuild heeds that too.
- A resumed member's note still vouched for it in a rebuild.
- A resumed node that had no config yet passed for the listed run in a rebuild.

**Cost.** In a group of under ten, these now wait for a silent node, if the store has restarted before the listed runs could vouch: two rebooted members of three, or a rebooted one beside a silent one. In a group of under six, one rebooted node is enough, if it or the silent one is a member. So on three machines that also run the store, two that lose power must both return. `cascade status` says so. No single failure waits. The first swap after a member has restarted reads the store once more.

**What was left.** If no disk showed the forgotten epoch, the recovery [listed the evicted member for a moment](recovery-lists-an-evicted-member.md).

**Gain.** A restart of the store that the listed runs outlived [no longer makes a recovery wait](power-loss-waits-for-a-dead-follower.md).

**Tests.** `TestAKilledMemberWaitsForTheOneThatTookItsPlace`, `TestS10AnEvictedMemberWaitsForTheOneThatTookItsPlace`, `TestS10ResumedMembersWaitForTheOneThatJoinedThem`, `TestS10ARestoredFollowerDoesNotSpeakForASilentMember` and `TestRandomSnapshots`. `TestS10AMemberThatRebootsWithTheStoreIsReplacedInTime` guards the 10 s.
