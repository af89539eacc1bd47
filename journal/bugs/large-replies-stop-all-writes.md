# Large replies stopped all of a primary's writes

Status: fixed.

**Found by** the tester of limits.

**How it showed.** For 8 s, 60 clients repeated a transaction that wrote and also read 900 kB. A write to another shard then got `OVERLOADED` for 25 to 41 s.

**Cause.** A reply is kept for three minutes, and was counted only once its entry was applied. So up to 16 MiB were on their way when the memory for replies turned tight. All of that became a debt, and the node refused every write until that was repaid.
What it applied as a secondary went into the same debt.

**Fix.** A reply is counted when its write is evaluated, so large ones are refused in time. Whatever the debt, the shards that a node leads share a third of the slowed rate, each with an equal part. Three members together then keep to the whole rate.
The same load now delays the other shard by 0.7 s. A cap on the debt was no option, since the memory is really held.

**Cost.** A series of writes that takes over a second of the slowed rate is cut short, and its client repeats the rest.

**Tests.** `TestLargeRepliesInFlightStopNoOtherShardsWrites` and `TestAShardKeepsItsShareOfWritesWhateverOthersHaveSpent`.
