# The cluster client of phpredis takes `UNKNOWN` for a write that failed

Status: open.

**How it showed.** While every fsync took 7 s, `incr`, `setnx`, `del` and `getSet` of phpredis 5.3.7's `RedisCluster` returned `false` and threw nothing. Each had got `UNKNOWN`, so it could still commit.
For `setnx` that value also means that the key is taken, and for `getSet` that it was absent. The standalone client threw for all four, on a node and on a gateway.

**Cause.** That client [throws only for `CLUSTERDOWN`](phpredis-takes-errors-for-absent-keys.md).

**Why it is open.** phpredis gives no name and sends no handshake, so a node cannot tell it from another nameless library that would send the write again after that word, and count an `INCR` twice.
A closed connection has the same danger.

**What avoids it.** The standalone client on a gateway, or `getLastError` after each `false`.

That client's own `mget` returns `false` in place of an array after an error such as `STALE`. Absent keys give an array, so a program can tell.

`TestPHPThrowsForAWriteThatMayHaveCommitted` shows it, and is expected to fail.
