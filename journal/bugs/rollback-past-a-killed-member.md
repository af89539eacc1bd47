# A killed member's proof lets a restored store drop its successor's writes

Status: open.

**Found by** looking for the mistake of [a wider loss](rollback-past-a-silent-member.md) elsewhere. The tester of the fixes to recovery then showed it on real processes, in six runs of six. On three nodes whose sync set had two members, the store and one restored member were enough, and 115 of 309 writes were lost.

**How it shows.** The member c is killed, and d takes its place. The two other members and the control store are then restored to before that, and d stays away. If c's machine has run on, c recovers the shard, and the writes on d's intact disk are dropped. Any follower that saw the change prevents it. By the code, a member that was only cut off, and never heard of its eviction, does the same.

**Cause.** The note of c proves that it holds all that it acknowledged, and so it need not hear the followers. It does not prove that the config is the last.

**Options.** If every recovery heard the followers, a kill of all processes would need an operator for one dead follower, which is an ordinary fault. It is enough to hear them when most members lack a proof. But a member's report does not say whether it has one, so that takes a new version of the wire protocol. Or a member with no proof could hear the followers before it vouches for the store, which would cover the member that was cut off too, and would slow every recovery from a loss of power. Neither was built.

**Test.** `TestAKilledMemberWaitsForTheOneThatTookItsPlace` is expected to fail.
