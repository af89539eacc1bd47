# A token could lack both a position and the barrier that replaced it

Status: fixed.

**Found by** the tester of the Go client and gateways, from the code, and then shown in a unit test. It has not been shown on real processes.

**How it showed.** A session had resumed a token whose position no copy could serve. A read failed with `BEHIND` while another goroutine exported the session. The new token then required nothing of that shard, so whoever resumed it could read backwards.

**Cause.** Such a read [replaces the position with a barrier](k32-forged-token.md): it raises the barrier, and then drops the position. `Token` and `Merge` looked in the same order, so they could see neither. Reads already looked in the other order.

**Fix.** Both now read the positions first.

**Cost.** A session that is behind a barrier walks its positions for a token that will not list them.

**Test.** `TestACopyOfASessionHasADisownedPositionOrItsBarrier` failed in three runs of three without the fix, on three processors.
