# A shard waits for a proposer that died just before the store restarted

Status: open.

The journal of witnesses named it. A node saves an intent and dies, and the store restarts before any other swap. The shard then waits for that node, although intact members run.
`status` says so, and `cascade recover --members-stopped --accept-loss` lets the member take over. If the store did not go back, that loses nothing.

The node may have won a swap that the store forgot, and only it would know. [An intent that led to no swap is withdrawn](given-up-intent-holds-failover.md), so this takes a change that was still under way.
It can also follow within [10 s](stale-intent.md) of a swap that the store never got, or of a withdrawal whose witnesses then restart.

Some of the wait is forced. If the proposer and a joiner that it named are both silent, they may be confirming writes behind a cut, in a config that the store forgot.
The others see just what they would if those two had died before the swap, so going on would give two primaries.

Where the proposer alone is silent, it is not forced. But ignoring that node is not enough, though every config has a second member. The silent one may only be cut off, and can bring that member into its forgotten epoch later.
A fix needs four parts, and none was built:

- The other members and joiners durably promise to acknowledge nothing in that epoch.
- The swap skips the epoch, and a second such proposer skips the first one's too.
- If the silent node is the primary, it can have committed old entries in the new epoch without a word to anyone. The proposer's log must then contain the logs of all who promised.
- The forgotten config may name other witnesses, with which the silent node could have gone on alone.

Letting the others store the silent node's proposal for it, as Paxos would, gives no epoch out twice. But the intent would have to hold the exact config, which adds a round trip and an fsync to
every recruitment, and it fails once that node has proposed two. It was not built either.

The others could make their promise by drawing new boots, since a forgotten config lists their old ones. That needs no new message, but leaves the other three parts, and turns the takeover into a recovery for all of their shards.
Nor can the swap that only clears an intent go without one. It keeps the members, but its epoch would be given out twice, and a member follows any primary of the highest epoch. Both ideas failed on paper.

Two small fixes were built and tried in the simulator. Each goes on when only one of the members and named nodes is unheard.

| The one that is excused | Result |
|---|---|
| Any silent node | It may only be cut off. In `TestS10ASwapOfUnknownOutcomeIsNotWithdrawn`, a second primary won the epoch that it led. |
| Only a node whose connection has closed | It passed the stories of S10 and the fixed seeds of `TestForgetting`. But a node can win, write its start entry and die before anyone hears of it. Its epoch is then given out again, and two logs have different entries of one epoch, which S9 cannot rank. `TestS10ADeadProposerMayHaveWonItsSwap` was written for this, and shows the second win. |

So the swap must skip the epoch in any fix, and every node and `cascade recover` must know that it may. That needs a feature level, and is no small change.

`TestP5OutlastsAProposerThatDiesBeforeItsSwap` shows it. In that story all members lose power and the proposer stays away, so with these four parts it would still [wait by S9](lone-restarted-member-waits.md).

The random mixture of faults can still meet it, if it kills the control members in the moment between a primary's last answer from the store and its swap, and then kills that primary. The swap that clears a withdrawn intent is such a one.
`TestFaults` reports such a run as this bug, if a node logged the wait during that fault, and every check holds outside it. The other scenarios stay strict.
A shard that moves changes its members often, and `faulty-move` met the wait under a seed that draws this fault. The seed that CI plays pauses a primary instead.

The wait could be made rarer from the store's side, if a control member proved by a note in shared memory that it has not gone back, as a node does. That too was tried only on paper.
The note would have to be written between etcd's fsync and its acknowledgement, and a note that lags proves nothing of the last swap, which is the one in question. Nor would it outlast a power loss.
