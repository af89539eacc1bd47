# A rebooted follower that was picked as joiner stopped a failover

Status: fixed. It was never released. [A narrower wait](rebooted-joiner-waits-for-a-dead-member.md) stays.

**Found by** the tester of the core's fixes, on real processes. [The fix for the heir of an unheard win](heir-of-an-unheard-win-goes-back.md) caused it.

**How it showed.** In a group of six to nine, a follower and a control member lose power, and a secondary dies as they return. The primary picks that follower as its joiner.
The shard then took no write until the dead member was given up, although the other two had never restarted.

**Cause.** The count for a proposed config took every old member and every joiner for its members. So the dead secondary and the joiner that replaces it passed for a majority of three.

**Why that wait was not needed.** A swap from the old config needs a majority of the old members or half of the old witnesses. The first count covers that, and any silent proposer, and it has not changed.
A swap from a proposed config needs a majority of that one's members or half of its witnesses. The intent says which members every proposal keeps, and a config has at most three.
Here it keeps the primary and the other secondary, and both answer at first hand. So only one seat is left, and any majority includes one of those two.

**Fix.** For each plan, the nodes that are silent or may have gone back count as members only up to the seats that are left, and the rest count as followers.
A plan narrows the count only if its proposer answers at first hand, since one that has gone back may have had a wider plan.

| Build | Waits in 1,672 random stories of a store's restart among ordinary faults | The tester's script |
|---|---|---|
| Before the fix for the heir | 372 | A write within 1.8 s |
| With it | 380 | No write, in 2 runs of 2 |
| With this one too | 375 | A write within 0.8 s, in 10 runs of 10 |

In the three stories that still wait, the holders are changing, and half of the next witnesses are dead or rebooted. That is what the nodes see in the loss itself.

**Tests.** `TestS10ARebootedJoinerDoesNotStopAFailover` fails under ten seeds of ten without the fix.
The third story of `TestS10TheHeirOfAnUnheardWinMayHaveGoneBack` guards the other side: it loses a write under ten seeds of ten if only one seat is ever counted.
