# The cluster client of phpredis took `UNKNOWN` for a write that failed

Status: fixed.

**How it showed.** While every fsync took 7 s, `incr`, `setnx`, `del` and `getSet` of phpredis 5.3.7's `RedisCluster` returned `false` and threw nothing. Each had got `UNKNOWN`, so it could still commit.
For `setnx` that value also means that the key is taken, and for `getSet` that it was absent. The standalone client threw for all four, on a node and on a gateway.

**Cause.** That client [throws only for `CLUSTERDOWN`](phpredis-takes-errors-for-absent-keys.md).

**Options.** phpredis gives no name and sends no handshake, so a node cannot tell it from another nameless library.

| Option | Verdict |
|---|---|
| Close the connection, or never answer | No. Most clients then send the write again. |
| Leave the word bare, in case some library resends on the prefix | That was the first choice. It kept a wrong answer that had been seen, to avoid one that had not. |
| Add the prefix, and refuse the same command from that host for a while | No. It would stop a busy counter for longer than the failover, and a resend can go to another node. |
| Add the prefix for a lone command of a nameless library in RESP2 | Chosen. |

**Cost.** A nameless RESP2 library that resends on those first letters would count an `INCR` twice, as it would after a closed connection. The tested ones look for the whole word.

That client's own `mget` returns `false` in place of an array after an error such as `STALE`. Absent keys give an array, so a program can tell.

**Tests.** `TestALoneCommandOfANamelessClusterClientShowsAnOutage`, and with the real client `TestPHPThrowsForAWriteThatMayHaveCommitted`.
