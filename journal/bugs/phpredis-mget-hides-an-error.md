# The `mget` of phpredis returns `false` in an outage, and throws nothing

Status: open.

**Found** with [that library's other mistakes](phpredis-takes-unknown-for-failure.md).

**How it shows.** While a shard is down or a copy is stale, a program can take that result for no data. Absent keys give an array, so it can tell by testing for `false`.

**Cause.** The server sends an error, and the library does not throw for it in this one command.

**What is left.** A server could close the connection in place of the error. But phpredis gives no name, so every nameless client would lose the error's reason, and might send its pipeline's writes again. It was not built.

**Test.** `TestPHPThrowsForAFailedReadOfSeveralKeys`, which is expected to fail.
