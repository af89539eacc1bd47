# A transaction can still run without the `WATCH` that its client lost

Status: a limit, since the library does the same to Valkey. The [manual](../../docs/libraries.md#what-libraries-do-to-any-redis) states it.

**Found by** the tester of known bugs, as the rest of [the bug with ioredis](exec-runs-unguarded-after-reconnect.md).

**How it shows.** A library reconnects by itself between `WATCH` and `EXEC`, and the transaction runs although the key has changed. It takes a library that neither calls itself ioredis nor [begins as that does](nameless-ioredis-loses-its-watch.md), such as an old ioredis with `enableReadyCheck: false`,
or a transaction that comes over two minutes late, writes nothing or touches none of the watched tags. If the new connection has a second `WATCH`, it is enough that the transaction does not name the first one's key.
So does that of [a GLIDE under another name](glide-watch-follows-owner.md), if its owner changes.
It also runs if ioredis comes back to the same server before that has seen the old connection end. Servers of an earlier release write and show no marks, and a rolling upgrade from one lost 13 of 1,730 updates.

**Cause.** Such a transaction has the same bytes as one from a client that never watched, which must run.

**What is left.** Marks for every nameless library, or for a whole shard, would catch more. They would also fail the transactions of programs that never watch, which in PHP are nearly all the first of their connection. `IFVERSION` needs no connection.

**Test.** `TestATransactionThatLostItsWatchFailsWhateverItsLibrary`, which is expected to fail.
