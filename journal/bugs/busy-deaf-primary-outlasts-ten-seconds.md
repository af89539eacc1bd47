# A busy primary that heard only pings stopped writes for 13 s

Status: fixed.

**Found by** the tester of clients' histories. Release c8817e44 has it too.

**How it showed.** The primary was stopped for 90 ms in every 220, as a container's quota does. It then heard pings, and no acknowledgements. Writes stopped for 13 s, against 3.4 s if it was not busy.

**Cause.** A busy member gets a grace of up to 5 s, which each of its frames renews, and it was given twice. The primary gave it to its secondaries before it offered them the shard (S16). Its successor then gave it to the old primary.
The rule that denies it to [a member that only answers pings](stuck-lane-outlasts-a-proof.md) did not apply to turns, nor to a member that had never acknowledged in the term.

**Fix.** In both places, a member gets no grace once five pings have gone there and back, one after the other, with no acknowledgement of any shard. It keeps its slack.
Only the pings since the standstill or the takeover count. A secondary never gets acknowledgements from its primary, so with the earlier ones a successor would evict a predecessor that is merely busy.

| The tester's script, one run each | Writes stopped before | After |
|---|---|---|
| One region | 13.1 s | 4.1 s |
| Three regions | 14.4 s | 4.1 s |
| Three regions, and every node is busy | Not run | 4.3 s |
| The primary is only busy | 0.1 s | 0.1 s, and no member changed |
| Every node is only busy | Not run | 0.1 s, and no member changed |

**What it leaves.** A busy primary that is cut from the control store while a secondary loses power still takes about 9 s, against 4 s if it is not busy. That grace is the sound secondary's, which answers every round, and it is given once.

**Cost.** If every node is busy and delays what it sends by 2.6 s, the shard has two takeovers and evicts its old primary, in five runs of five. Before, it had one takeover and no eviction. Neither build confirms much meanwhile, and both recover alike.
With a delay of 2 s and no busy node, both builds made six takeovers in 28 s, which has not been traced. Beside nodes of c8817e44, the tester's script stops writes for under 9 s.

**Tests.** `TestABusyPrimaryThatHearsOnlyPingsIsReplacedWithoutAGrace` fails without either half of the fix. `TestABusyPrimaryThatYieldsKeepsItsGraceWhileItsPingsWaitToo` fails if the earlier pings count.
