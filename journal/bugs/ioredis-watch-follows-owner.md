# ioredis loses watched updates when an owner changes

Status: open.

The tester of clients had four ioredis cluster clients add to a counter with `WATCH` and `MULTI`, while its owner was drained and undrained. About one in a hundred additions was lost, with no error. Valkey Cluster lost as many.

If ioredis renews its map between the two commands, it sends the transaction to the new owner, on a connection that watches nothing. That node gets the same bytes as from a client that wants no
watch, whose transaction must run. Nothing names the client on both connections, so no node can tell them apart.

Two rules could catch it, and neither was built. The new owner could refuse every unwatched transaction after a change of owner. But a client may pause for any time between the two commands, so that could never end.
Or each `WATCH` could be logged at the primary, which would then refuse unwatched transactions on that key. That needs a new kind of entry, and lets one idle watcher stop other clients' transactions for as long as it likes.

`CS.SET` and `CS.BATCH` with `IFVERSION` carry their condition with them, and are safe.

`TestAWatchGuardsATransactionThatGoesToAnotherOwner` shows it, and is expected to fail.
