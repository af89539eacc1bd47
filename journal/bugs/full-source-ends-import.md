# No cut-over succeeded from a full Redis 6.2 or 7.2

Status: fixed.

**Found by** the tester of outside systems.

**How it showed.** The last check ended with `OOM`. A source whose last save had failed refused the first `PING` with `MISCONF`.

**Cause.** Those servers queue no command of a transaction while they are full, not even a read.

**Fix.** After `OOM` each key is read without a transaction, between two readings of the offset, until those agree. `MISCONF` counts as an answer.

**Test.** `TestAFullSourceIsReadWithoutATransaction`, against a stand-in. A real Redis 7.2 was tried too.
