# Spare addresses made redis-py's scan of a tag fail

Status: fixed. No release has it.

**Found by** the tester of the fixes for Redis clients.

**How it showed.** With one shard and no fault, `scan_iter("{u}*")` of redis-py's cluster client raised an error. The last release returned the keys.

**Cause.** The client was given spare addresses as masters without slots. It sends `SCAN` to every master, and only the owner takes it.

**Fix.** The spares are gone. An empty page from a spare would be a wrong answer for a client whose map is old, and a full one would return each key three times.

**Cost.** The client [depends on its only owner](only-owner-strands-cluster-client.md) again, as in the last release.

**Test.** The second half of `TestRedisPyIsToldOfMoreThanTheOnlyOwner`.
