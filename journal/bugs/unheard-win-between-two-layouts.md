# A restored store forgets an unheard win, if the holders changed again meanwhile

Status: fixed.

**Found by** reading [the fix for unheard wins](unheard-win-is-forgotten.md), and then shown in the simulator. It has not been tried on real processes.

**How it shows.** A shard's holders change, and its primary sends a swap that names them as witnesses. They change again before that swap lands, and the store is saved just then.
The primary is cut off and never hears of its win. A secondary takes over with the first new holders, and confirms a write. That side is cut off, the store is restored, and the old members go on without the write.
It takes a snapshot from between the second layout and the swap, since the nodes notice a store that has forgotten a layout.

**Cause.** An intent has one digest of witnesses for each proposer, which is zero once two lists differ, and only the latest roster. So nobody can tell whose answers would show a takeover. The proposer counts the three lists that it knows.

| Tried | Result |
|---|---|
| The proposer remembers each list that it has sent | Built. It then waits, but the other old member takes over a second later, and both stories of the loss still failed under three seeds of three. |
| Wait for every member and joiner if a list is unknown | Built. It ends the loss in three stories: with new holders, with fewer, and with a restarted proposer. But a plain failover then waits for its dead member, if the store restarts and the holders change once meanwhile. |

The second trades a loss that takes a restore, two layouts and two cuts for a stop that takes only ordinary faults, so it was not kept. `TestS10AFailoverOutlastsARestartOfTheStoreAndAChangeOfHolders` plays that failover.
Both runs left a digest of zero, so the first guess was that a fix needs intents that keep every list, in a new format. That was wrong, since the proposer need not change its list at all.

**Fix.** It has three parts.

1. A proposer keeps the list of its first intent for the whole epoch, and a later layout gets a swap of its own. The intent carries that list whenever it differs from the present one. So the plain failover has a known list, and does not wait.
2. If a list is still unknown, the swap waits for every member and joiner.
3. If one of those may have gone back with the store, only the unknown witnesses remember its takeover. So the swap then waits until every node of the cluster has vouched, or has been removed. With the first two parts alone, the story with a restarted proposer and a restored heir still lost its write.

The first form of this fix counted only the present holders as silent, so it missed a proposed witness that the second layout had dropped. Its story passed by luck, because the restored heir still heard from that side. With that side cut off too, the story failed under 25 seeds of 25 until those were counted.

A joiner can now come from a later layout than the list, so it counts as a member of the proposed config whether or not the list has it.

**Cost.** A list is unknown only if a proposer restarted under another layout, or if two proposers had different ones and the holders have changed again. The waits also take a restart of the store in that same epoch.

**Test.** `TestS10AnUnheardWinMayLieBetweenTwoChangesOfHolders` has four stories. All four fail without the fix, and pass under 25 seeds with it.
