# A nameless ioredis 6 was not known by its ready check

Status: fixed.

**Found by** the tester of the client fixes.

**How it showed.** ioredis 6 with `disableClientInfo` lost its `WATCH` in a reconnect, and the transaction ran unguarded in 2 of 2 runs. In six planned stops, 15 of 3,503 keys had their `INCR`s swapped. `c8817e44` also ran that transaction.

**Cause.** [The ready check](nameless-ioredis-loses-its-watch.md) counted only on a connection that could be phpredis, which means RESP2. ioredis 6 speaks RESP3.

**Fix.** The ready check counts in both protocols: for watches, for the sending away, and for how long a stop lets the client read its last replies.
The transaction then did not run in 2 of 2 runs, and none of 17,540 keys was swapped in eight stops.

**Cost.** Such a client pays for marks, can get [their needless errors](unended-watch-fails-others.md), and prolongs a stop, as a named one does. So does another nameless RESP3 client that sends a bare `info` in small letters before any key.

**Test.** `TestANamelessIoredisIsKnownInRESP3Too`.
