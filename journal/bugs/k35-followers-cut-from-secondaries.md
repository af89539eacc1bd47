# A cut between the secondaries and all other nodes cost clients over 10 s

Status: fixed.

The project's own fault runs found it, and the tester of histories saw 20.7 s, with far regions and a timeout of 1 s.

Two forwarders took 3 s each, and the client then looked for the new primary one shard at a time.

The [search](../finding-the-way.md) now goes from a stalled forwarder straight to a secondary, which takes the writes of all shards. The same case takes about 7 s. It is still the slowest
failover, since clients keep away for 4.5 s from members that may only have stopped.

`TestEveryCallerWritesAgainWithinTenSeconds` shows it, with every follower cut off.

Before the fix, at `0417255` and without TLS, these were the longest gaps of four shards:

| Round trips between regions | Go, 15 s timeout | Go, 1 s timeout | Redis, 20 s timeout | Redis, 1 s timeout |
|---|---|---|---|---|
| One region | 6.6 s | 6.4 s | 6.2 s | 6.2 s |
| 70 to 140 ms | 7.1 s | 7.6 s | 7.5 s | 6.3 s |
| 140 to 220 ms | 8.0 s | 8.8 to 10.4 s, over ten clients | 8.0 s | 6.5 s |
