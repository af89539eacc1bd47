# Heavy writes to one shard starved the others

Status: fixed.

**Found by** the tester of limits.

**How it showed.** 20 clients repeated a `ZUNIONSTORE` of 30,000 members. Another shard took no write for 6.6 s of 8.

**Cause.** A primary had one budget of work in each tick for all its shards, and shed every write once that was spent. The next heavy write was always first in the next tick.
Each was also run once before its step, to see whether it needs the device, in the line of its connection. A gateway's clients share that. And the throttle for followers counted a write's ops, not the megabytes that it logged.

**Fix.** Writes that find the budget spent are held for a later tick, and a shard that has had a heavy write sits out some ticks. The run before the step ends after 8,000 visits, and a longer one leaves the connection's line. The throttle counts effects.
Shedding the heavy shard's writes would have been simpler, but would give errors to a plain bulk load.

These are single runs of `BenchmarkBesideHeavyCommands` on four cores. They give the longest write to another shard over the same connection.

| Heavy transaction | Before | After |
|---|---|---|
| Stores 30,000 members | 1,393 ms, and two failed | 302 ms |
| Is refused after 100,000 visits | Five of six failed, after seconds | 176 ms |
| Scans with a pattern of 1 MB | 2,105 ms | 278 ms |
| Adds 1e4900 a thousand times | 1,794 ms | 131 ms |

**Cost.** Writes of over 12,500 visits and changes get about 670,000 of those a second on one shard. A pipeline of 150 `ZADD`s of 3,900 members took 6.7 s both before and after.

**Tests.** `TestHeavyWritesWaitTheirTurnAndLetOtherShardsPass` and `TestTheThrottleCountsWhatAWriteLogs`.
