# ioredis sent a transaction again without its watch, and it ran

Status: fixed.

**Found by** the tester of clients.

**How it showed.** A proxy closed both sides just after it had passed on an `EXEC` whose watched key had changed. That failed as it should. ioredis reconnected and sent it again, and it overwrote the confirmed change, 5 times of 5.

**Cause.** The watch was marked as ended once its reply had been written. That succeeds even if nobody gets it.

**Fix.** Before the end of its watch, such a transaction [leaves a mark of its own commands](../lost-watches.md#an-index-on-the-primary). A connection's first transaction gets `UNKNOWN` if it has the same commands and lacks the watch, since the first copy may have committed.

**Cost.** One more small entry for each such transaction, unless an equal one came in the same minute. A program that sends the same commands both with and without a watch [can get that error needlessly](unended-watch-fails-others.md).

**Test.** `TestATransactionThatIsSentAgainWithoutItsWatchFails`.
