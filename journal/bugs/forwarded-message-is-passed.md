# A `PUBLISH` passed the message of its connection's earlier transaction

Status: fixed.

**Found by** the tester of the Redis server's fixes.

**How it showed.** In a numbered database at a gateway, a pipeline published from a transaction or a script, and then with `PUBLISH`. The subscriber got the second message first, in 100 of 100 pipelines.

**Cause.** The first message [is forwarded](../messages-from-a-database.md) from the database's lane. The second ran beside it, in the lane of the channel's shard.

**Fix.** A command that may forward a message never runs beside its connection's commands for another shard.

**Test.** `TestAForwardedMessageKeepsItsPlaceAmongItsConnections`.

**Cost.** In a numbered database, a pipeline waits for a commit wherever it changes between scripts and `PUBLISH`, as it always has with `CS.ORDER ALL`.
