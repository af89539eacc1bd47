# An `UNKNOWN` write could land after a write that arrived later than its error

Status: fixed.

**How it showed.** A write got `UNKNOWN`, the client paused for 100 ms, and its next write, to another shard, was stored. The first could still land after it.

**Cause.** [One fence](../pipeline-order.md#one-fence) refuses every write that arrived before the error left. Behind the fence, the node held writes to other shards only until the client had been silent for 100 ms.
It sees the same bytes at the same times from a client that has read the error and moved on, and from one that has not. So the order of a connection and the freedom of other shards conflict, and the second had been chosen.

**Options.**

| Rule | Outcome |
|---|---|
| Withdraw the first write | Impossible. It may be in the log of a member that cannot be reached, and that member may later commit it. |
| Hold the error back | It breaks the limit of 4.5 s. |
| Close the connection after the error | ioredis would send the second write again on a new one. |
| Try once more to settle the first write, and then go on | It only confines the bug to outages of over about 9 s. |
| **Refuse the connection's writes until the first is settled** | Chosen. It deletes the escape, and a clear refusal is better than a silent change of order. |

**Cost.** While a shard is down, each connection that has an `UNKNOWN` write there writes nowhere. Its writes wait up to 4.5 s for that shard, and get `UNAVAILABLE`. In a long outage that can reach all of a pool's connections.
Reads go on. `CS.ORDER SHARD` or a new connection lifts the hold, and a cluster client never has it.

**Tests.** `TestAWriteThatArrivesAfterTheErrorLeftDoesNotPassAnUnknownOne` and `TestNoWriteOfAPipelinePassesAnUnknownOne`.
