# One caller's token made a pool's `CS.` reads go backwards

Status: fixed.

**How it showed.** In three regions with no fault, a caller sent `CS.RESUME` and `GET` in one pipeline, as the examples do. On that connection, a bare `CS.GET` then missed a confirmed write
in 12 of 12 tries. It had missed none of 12 before.

**Cause.** A token made its connection's `CS.` reads quick until `RESET`. A pool lends the connection to callers who have asked for no such thing.

**Options.** Quick reads for the commands that arrive with the token would depend on how packets are cut, and would take in other callers of a connection that a whole program shares.
An unbroken run of `CS.` reads would go on into the next caller's. No quick read at all would cost a token's commonest use a trip to the primary.

**Fix.** Only the command directly behind `CS.RESUME` brings the token. Clients keep a pipeline together, so that command is the same caller's. The token's positions still bind the whole connection.

**Cost.** Further reads need `MAXAGE 5000` to be quick. A caller who sends `CS.RESUME` alone through a pool, which binds nothing of use, makes one read of the next caller quick.

**Tests.** `TestATokenMakesNoOtherCallersReadQuick` and `TestAReadWithPositionsIsQuickOnlyOnRequest`.
