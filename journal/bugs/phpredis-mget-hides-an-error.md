# The `mget` of phpredis returns `false` in an outage, and throws nothing

Status: a limit, since the library does the same to Valkey. The [manual](../../docs/libraries.md#what-libraries-do-to-any-redis) states it.

**Found** with [that library's other mistakes](phpredis-takes-unknown-for-failure.md).

**How it shows.** While a shard is down or a copy is stale, a program can take that result for no data. Absent keys give an array, so it can tell by testing for `false`.

**Cause.** The server sends an error, and the library does not throw for it in this one command.

**Why no server can avoid it.** That library returns `false` for any reply to `MGET` that is no array, whatever its words, and so does the same with Redis. It gives no name, so every nameless client would have to get the same reply.
An error inside an array was tried with a mock server. phpredis 5.3.7 then threw, but redis-py 7.4 returned the error as the key's value, which is a wrong answer.
That leaves closing the connection. Every nameless client would then lose the error's reason, and might send its pipeline's writes again.

**Test.** `TestPHPThrowsForAFailedReadOfSeveralKeys`, which is expected to fail.
