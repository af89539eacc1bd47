# A control member could differ from the others unnoticed

Status: fixed.

**Found by** a review of how members compare their histories.

**How it showed.** A member with the same restarts as the others, and another config, went on serving that. One that was paused while the others went back could answer from its own history for a second.

**Cause.** Members compared only their records of restarts, once a second, and served meanwhile.

**Fix.** Each roll call compares a [tally of all keys](../members-that-differ.md#tallies), and a node's read needs a recent one too. A member that most others contradict joins afresh. If no majority agrees, none serves a node, and their logs and `status` say so.

**Cost.** The first read after an election or a pause waits for one round trip between the members.

**Tests.** `TestAMemberWhoseKeysDifferFromMostJoinsAfresh` and `TestTwoMembersThatDifferServeNoNodeAndSaySo`.
