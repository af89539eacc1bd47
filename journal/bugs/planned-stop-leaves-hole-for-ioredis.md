# A planned stop left a hole in an ioredis connection's writes

Status: fixed.

**Found by** the tester of clients. The last release has it too.

**How it showed.** ioredis had sent 6,000 `SET`s of different shards to a node, which then got SIGTERM. The first 2,128 were stored, the next 1,740 got `UNAVAILABLE`, and the rest were stored again.

**Cause.** A closing server takes no more from ioredis than the batch in hand. So the commands behind that got no reply, although the failed write's fence covered them. ioredis sent them on its next connection, where they ran.

**Fix.** A connection that must close first answers every command that a fence covers.

**Cost.** Those writes now fail, where they used to succeed out of order.

**Test.** `TestAClosingServerRefusesEveryWriteBehindOneThatItHasRefused`.
