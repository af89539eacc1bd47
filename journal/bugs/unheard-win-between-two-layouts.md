# A restored store forgets an unheard win, if the holders changed again meanwhile

Status: open.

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
Both runs leave a digest of zero, so a rule that tells them apart needs intents that keep every list. That is a new format on the disk and on the wire.

**Test.** `TestAnUnheardWinBetweenTwoChangesOfHoldersIsForgotten` is expected to fail.
