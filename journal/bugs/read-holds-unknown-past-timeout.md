# A read held back a write's error until the client had timed out

Status: fixed.

**Found by** the tester of clients.

**How it showed.** While a shard stood still for 7 s, redis-py sent `INCR` and `GET` in one pipeline, with the manual's timeout. It sent them again, and the counter was 2, with no error.

**Cause.** The read got 4.5 s of its own after the write's, and their replies left together.

**Fix.** Once a command has failed after all its time, those that have waited beside it for that shard share 0.1 s. Before a read of several shards, or a command such as `CS.TOKEN`, finished replies are sent. The client then got `UNKNOWN`, and the counter was 1.

**Cost.** Such a read no longer succeeds if its shard returns in those further 4.5 s. A timeout that spans a whole pipeline, as that of go-redis does, can still run out if several shards stand still, which is [a resend after a timeout](k19-pools-and-resends.md).

**Tests.** `TestAReadDoesNotHoldBackTheErrorOfAWriteThatRanOutOfTime` and `TestTheCommandsBehindOneThatRanOutOfTimeShareTheirLastChance`.
