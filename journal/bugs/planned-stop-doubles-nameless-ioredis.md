# A planned stop doubled the increments of an ioredis that gives no name

Status: fixed.

**Found by** the tester of the fixes for clients.

**How it showed.** Programs with ioredis 5.6.1 or iovalkey 0.4.0 sent six `INCR`s half a second apart without yielding, and their gateway or node got SIGTERM. All eight counters ended at 8.

**Cause.** [The wait for a busy writer's close](planned-stop-doubles-ioredis-burst.md) went by `CLIENT SETINFO`, which those versions do not send.

**Fix.** A nameless RESP2 client that spells a command in small letters is waited for too. All eight counters then ended at 6. phpredis and redis-py 4 use capitals, so their idle connections still hold no stop.

**Cost.** Another nameless client with small letters, such as an old go-redis, holds a stop for 5 s if it has just written and then leaves its connection idle.

**Test.** `TestAWriterThatHasYetToReadItsRepliesIsNotReset`.
