# A transaction ends at 1,000 commands, even on one key

Status: open.

**Found by** the tester of queues, and by running Valkey's own tests.

**How it shows.** RQ's scheduler moves due jobs in one `MULTI`, with four commands for each. With 255 due it dies of `TOOLARGE`, and again after each restart, so no scheduled job of that queue runs any more. With 245 all run. A `pipeline()` of redis-py that pushes 1,001 values to one list is refused too. keyv's `setMany` and `deleteMany` of 1,001 keys do nothing and throw nothing, and so does django-redis with `IGNORE_EXCEPTIONS`.

**Cause.** Each command becomes at least one op of a single write, and a write has at most `MaxBatchKeys` ops. `conn.admit` therefore counts a key each time that it is named.

**No fix has been tried.** Counting different keys in `admit` is not enough, since a node refuses to decode a write of more ops. Larger writes need a feature level, and an account of their time and memory. RQ's full batch has 4,000 commands on 1,003 keys, and the aim is 100,000 of either.

**Test.** `TestATransactionMayHaveOverAThousandCommandsOrKeys`.
