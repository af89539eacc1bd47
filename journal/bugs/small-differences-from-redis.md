# Four answers on the Redis port differed from the manual or from Redis

Status: fixed.

**Found by** the tester of the clients, by comparing replies with those of Valkey.

**How it showed.** A second `AFTER` or `MAXAGE` cancelled the first. `WATCH` of keys that held over 4 MiB got `TOOLARGE`. So did a `MULTI` of 601 increments, one of which met a text. `EXEC` with an argument left the transaction open.

**Cause.** The parser kept the last option. `WATCH` read the values in one request, although it needs only versions. To find one bad increment, the write checked the key of every one. A wrong number of arguments only doomed a transaction.

**Fix.** Every `AFTER` and `MAXAGE` must hold. `WATCH` splits a read that is too large, and a transaction that only reads then has the primary test its watches. Only the keys of increments that fail in a rehearsal get a check. That `EXEC` ends the transaction with `EXECABORT`.

**Cost.** A transaction with a bad increment reads its keys once more.

**Test.** `TestNoOptionOfAReadCancelsAnother`, `TestWatchedKeysMayHoldMoreThanOneRead`, `TestAFullTransactionFailsOnlyItsBadIncrements`, and the script "multi" in `internal/server/resp`.
