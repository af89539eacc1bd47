# A blocking pop lost its value if its connection tracked with `NOLOOP`

Status: fixed.

**Found by** the tester of the Redis server's fixes.

**How it showed.** With both secondaries paused for 7 s, `BLPOP` got `UNKNOWN`, and the list was empty afterwards.

**Cause.** Such a connection's writes each take an entry of their own, and that path did not [ask for a pop's outcome](../popped-values.md#after-unknown).

**Fix.** It now asks, as the other paths do.

**Test.** `TestABlockedClientThatTracksWithNoLoopGetsItsValueAfterAnOutage`.

**Cost.** None.
