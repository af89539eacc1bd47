# An ioredis watch that never ends fails other connections' transactions

Status: a limit, [stated for Redis clients](../../docs/redis.md). It is an error that writes nothing, and [no server can avoid it](../lost-watches.md#what-no-server-can-do) without losing writes.

**Found by** reading the code, as the rest of [the bug with finished watches](ioredis-fresh-connection-always-conflicts.md).

**How it shows.** An ioredis connection ends with a watch open, by a fault or by `disconnect()`. For up to three minutes, the first transaction on that tag of each ioredis connection with the same `connectionName` gets `CONFLICT`, unless it has a watch of its own and does not name the first one's key unwatched.
A watch that stays open for over a second does the same to the clients of other servers. So does a finished transaction with a watch, to one with the very same commands and none, which gets `UNKNOWN`. Nothing is written, and a retry on the same connection runs.

The tester of the client fixes found the same with node_redis 3 (2 of 2 runs), and with redis-rb 4 after a call of `info` (3 of 3, and 0 of 3 without it). That came with [the fix for a nameless ioredis](nameless-ioredis-loses-its-watch.md), whose ready check has the same bytes.
A later tester found it with a nameless go-redis 9 that calls `Info` first (9 of 9), once the check counted in RESP3 too. Planned stops then take 3 to 5 s, in place of 0.5 s.
The fix stays, since these errors write nothing, and without it an old ioredis lost 93 of 456 confirmed additions.

**Cause.** Nothing tells such a transaction from that of the client which lost the watch. Nor can a server ask another whether it still has a connection.

**What is left.** Servers could vouch for long watches, but would then vouch for clients that have been cut off too. Taking a client's close for the end of its watch would be unsafe, since a proxy closes in the same way.

**Tests.** `TestATransactionThatNeverHadAWatchRuns` and `TestAnotherLibraryThatBeginsWithInfoRunsATransactionWithNoWatch`, which are expected to fail.
