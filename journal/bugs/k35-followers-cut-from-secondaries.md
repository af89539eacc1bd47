# A cut between the secondaries and all other nodes cost clients over 10 s

Status: fixed.

The project's own fault runs found it, and the tester of histories saw 20.7 s, with far regions and a timeout of 1 s.

Two forwarders took 3 s each, and the client then looked for the new primary one shard at a time.

The [search](../finding-the-way.md) now goes from a stalled forwarder straight to a secondary, which takes the writes of all shards. The same case takes about 7 s. It is still the slowest
failover, since clients keep away for 4.5 s from members that may only have stopped.

`TestEveryCallerWritesAgainWithinTenSeconds` shows it, with every follower cut off.
