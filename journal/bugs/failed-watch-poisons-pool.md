# One failed `WATCH` spoiled a pooled connection

Status: fixed.

The tester of clients had one `WATCH` fail in redis-py. Every later one on that connection was refused for naming another shard.

The failed command had already bound the transaction to its shard, and stock clients send no `UNWATCH` after it.

A failed `WATCH` now leaves nothing but the doom of the next `EXEC`. That one abort remains, even after a `WATCH` that succeeds, since a client that pipelines may have meant both.

`TestAFailedWatchBindsNoLaterTransactionToItsShard` shows it.
