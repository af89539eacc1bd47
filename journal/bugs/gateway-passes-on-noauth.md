# One node's refusal of a gateway made redis-py count an `INCR` twice

Status: fixed.

**Found by** the tester of clients.

**How it showed.** One follower of six had an old `tokens` file. When a gateway tried it, its Redis clients got `NOAUTH`, and redis-py sent its whole pipeline again. Three `INCR`s counted twice, and four of eight subscribers were dropped.

**Cause.** The gateway passed on a refusal of its own token as if it were the caller's. A write that was refused so raised no fence either.

**Fix.** It is now `UNAVAILABLE`, and names the node and the cause. So the writes behind it are fenced, and a subscription tries again.

**Cost.** None.

**Test.** `TestARefusalOfAGatewaysOwnTokenIsAnOutage`.
