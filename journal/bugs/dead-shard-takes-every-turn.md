# A dead shard's waiting reads starved those of a healthy one

Status: fixed.

**How it showed.** Six Go clients each had 200 reads waiting for a shard whose members were killed. Then their follower or gateway was killed or frozen, and each read one key of a healthy shard.
Other followers, or the other gateway, could serve that read, yet it often failed after 15 s. No answer was wrong.

**Cause.** While a group serves no read, [eight a second look for a node](../after-an-outage.md) and the others doze. A turn went to whichever read woke first, which was nearly always one of the pile.
Those could succeed nowhere, so nothing ended the drought but a further read of a healthy shard. Behind gateways all shards are one group, so letting those clients doze had widened the fault.

**Fix.** The next turn goes to the shard that has gone longest without one, and its read wakes for it. The turns are no closer together than before.

The table gives the slowest of those reads, on real processes and two busy cores. Each cell is one run with followers, and two with gateways.

| Fault | `f475a4a4` | With gateways' clients dozing | Now |
|---|---|---|---|
| The follower is killed | Fails | 14.5 s | 0.09 s |
| It is frozen | Fails | Fails | 2.6 s |
| The gateway is killed | 4 ms | Fails | 21 ms |
| It is frozen | 0.9 s | 14.5 s | 1.5 s |

With the gateway's fault 8 s into the outage, and not 1 s, no build starved, and the last column was 0.5 and 1.1 s.

**What remains.** If the reads of many dead shards wait, a healthy shard's may wait for one turn of each.

**Test.** `TestADeadShardsPileLeavesAnotherShardItsTurn`.
