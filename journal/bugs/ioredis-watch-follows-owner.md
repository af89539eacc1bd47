# ioredis loses watched updates when an owner changes

Status: open.

The tester of clients had four ioredis cluster clients add to a counter with `WATCH` and `MULTI`, while its owner was drained and undrained. About one in a hundred additions was lost, with no error. Valkey Cluster lost as many.

If ioredis renews its map between the two commands, it sends the transaction to the new owner, on a connection that watches nothing. That node gets the same bytes as from a client that wants no
watch, whose transaction must run. Nothing names the client on both connections, so no node can tell them apart.

`CS.SET` and `CS.BATCH` with `IFVERSION` carry their condition with them, and are safe.

`TestAWatchGuardsATransactionThatGoesToAnotherOwner` shows it, and is expected to fail.
