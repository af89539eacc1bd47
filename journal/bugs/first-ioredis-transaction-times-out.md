# Far from the primary, an ioredis connection's first transaction timed out

Status: fixed. No release has it.

**Found by** the tester of clients.

**How it showed.** Four gateways, 215 ms from the primary, had each served four watches of a tag, and all had ended. The first `MULTI` on that tag of each new connection then took 4.6 s and got `UNAVAILABLE`, 5 times of 5.

**Cause.** The search for lost watches asked for one mark at a time, several times for each server.

**Fix.** Members [index the open watches](../lost-watches.md#an-index-on-the-primary), and the primary lists them in one answer.

**Cost.** About 250 bytes on each member, for each key and tag with an open watch.

**Test.** `TestWatchesThatHaveEndedCostATransactionOneRoundTrip`.
