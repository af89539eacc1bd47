# A finished watch failed every new ioredis connection

Status: fixed, but for [watches that never end](unended-watch-fails-others.md).

**Found by** the tester of the fix for [lost watches](exec-runs-unguarded-after-reconnect.md), which caused it. No release has it.

**How it showed.** With no fault, a program took a new connection for each attempt. After one finished transfer, both the reverse transfer and a plain `MULTI` on the tag got `CONFLICT` 20 times of 20.

**Cause.** A mark outlived its watch, and each retry was a connection's first transaction again.

**Fix.** A watch's end is marked too, and a server does not count watches whose connections it still has. [Lost watches](../lost-watches.md#watches-that-have-ended) has the options.

**Cost.** Each ioredis watch commits two marks for each key and tag, where one a minute used to do. A first transaction can wait a second for another server's watch. A lost watch [is missed](lost-watch-leaves-no-mark.md) by the server to which its connection still looks open.

**Tests.** `TestAWatchThatHasEndedFailsNobody`, `TestFirstTransactionsDoNotWaitForEachOther`, `TestAServerTellsItsOpenWatchesFromItsLostOnes` and `TestWatchesThatEndDoNotHideALostOne`.
