# A restart made ioredis run `EXEC` without its `WATCH`

Status: fixed, but for [the cases that leave no mark](lost-watch-leaves-no-mark.md).

**Found by** the tester of known bugs.

**How it showed.** Three ioredis clients added to one balance with `WATCH` and `MULTI`, while their node or gateway was restarted three times. 416 additions were confirmed, and the balance was 307.

**Cause.** ioredis holds a transaction until it has reconnected. The new connection watches nothing, so one `EXEC` undid all that others had done meanwhile.

**Fix.** Its `WATCH` commits a mark, and a connection's first transaction fails with `CONFLICT` if it finds one whose watch never ended. [Lost watches](../lost-watches.md) has the options.
A server that stops also serves an open watch for a second more, so a planned restart usually causes no error.

**Cost.** For ioredis only: a `WATCH` takes a commit beside its read, and another after its end. A connection's first transaction takes at least one more round to the primary, and [can fail needlessly](unended-watch-fails-others.md).

**Tests.** `TestATransactionThatLostItsWatchFails`, `TestTheMarkOfAWatchOutlastsItsNodeAndItsPrimary` and `TestAClosingServerWaitsForTheExecOfAnOpenWatch`.
