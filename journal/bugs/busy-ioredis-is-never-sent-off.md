# A planned stop never sent a busy ioredis away

Status: fixed. [A client that does not pause in time](closed-owner-scatters-writes.md) can still swap its writes.

**Found by** the tester of Redis clients. It came with [the fix for split pipelines](send-off-splits-a-pipeline.md).

**How it showed.** An ioredis cluster client ran 40 loops on one tag. Each sent 50 `INCR`s of a long key, and then waited for their replies. In 10 planned stops of the tag's owner, 199 of 22,807 keys had them out of order.

**Cause.** Every read of that connection was large and had more behind it, so each passed for part of a pipeline. After 2 s the node closed the connection, and ioredis scattered the unanswered commands.

**Fix.** The node holds its replies until the input stops, runs all that has come by then, and takes that place for a pipeline's end. None of 17,266 keys was wrong in 10 stops.

**What did not help.** The wait for a pause lasts at most 0.4 s, and a send-off now needs two. With three clusters on four cores and keys of all owners, a client often paused too late, and 95 of 16,159 keys were wrong, against 152 of 16,622 before.
Reading on until the socket was empty left 89 of 15,737, so that was not kept. With one cluster on those cores, that workload had no wrong key before or after the fix.

**Cost.** Such a client's replies are held for up to 0.4 s more, once in a stop as a rule.

**Test.** `TestAStoppingOwnerSendsABusyClientAwayWhereItPaused`.
