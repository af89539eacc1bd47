# Writes went back to frozen forwarders long after a failover

Status: fixed.

The tester of the Go client froze the primary and all three followers. The client recovered, and then lost whole calls up to 82 s later.

It learned each shard's new primary by itself, and any failed dial of the old one sent the group back to forwarders that had never answered.

The way that a [search](../finding-the-way.md) finds now holds for all the shards that were waiting or idle, and a secondary forwards to whichever member leads. A client
returns to a forwarder only when a probe has got through it. That costs one probe a second while it is away.

`TestEveryCallerWritesAgainWithinTenSeconds` shows the fault, with only the secondaries left. `TestAForwarderThatFrozeGetsNoWriteUntilItAnswers` checks the new rule. The old relapse
needed more shards than that test has.
