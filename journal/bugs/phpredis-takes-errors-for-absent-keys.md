# The cluster client of phpredis took an error for an absent key

Status: fixed.

**How it showed.** While a shard was down, `get`, `exists` and `mget` of phpredis 5.3.7 returned `false` for a key that existed, and threw nothing. A program that fills in a default would do so over real data.

**Cause.** That client throws only if an error starts with `CLUSTERDOWN`.

**Options.** The word itself would make redis-py, go-redis and ioredis send the command again. It could then pass later ones, and some of them repeat other commands of its pipeline too.
They look for the whole word, and phpredis for its letters at the start. So `CLUSTERDOWN-STALE` makes phpredis throw and none of them resend, and still says what happened.

**Fix.** On the cluster port, a command that comes alone from a library with no name gets that prefix on the errors that say that nothing was done because of an outage. phpredis gives no name, and sends no pipelines.

**Cost.** A program on another nameless library, such as redis-py 4, must allow for the prefix. `UNKNOWN` [got it later](phpredis-takes-unknown-for-failure.md).

**Tests.** `TestALoneCommandOfANamelessClusterClientShowsAnOutage`, and with the real client `TestTheClusterClientOfPHPThrowsWhileAShardIsDown`.
