# A new Go client's token did not cover the client's start

Status: fixed.

This was found by reading, after the same flaw was shown on Redis connections. A new client caps each read's age at its own, so a restarted program sees nothing older than
it saw before. A token that it exported in its first 5 s listed only the shards that it had touched since. Another client that resumed the token could read
any other shard from before the restart, by up to 5 s.

`Token` now learns a position from after the start for each shard that lacks one. A feed's event and the outcome of a repeated write may be older than the start, so they do not count.
If over 128 shards lack one, or a read fails, it waits until the client is 5 s old. From then on no read anywhere can be older than the start.

| Option | Why not |
|---|---|
| Export the token that stands for everything committed so far | A session that resumes such a token exports one again. In a cookie it would go round for ever, and make all of that user's reads wait for the primary after any restart. |
| Put the time of the start in the token | Released clients and nodes refuse a new format, and they run beside new ones exactly when those have just started. |

The cost is that `Token` can block in a client's first 5 s, also in a callback. Without keys, in a cluster of over 128 shards, it waits for the rest of them. In a smaller cluster
such a token lists every shard.

`TestCluster/Straight/ANewClientsTokenCoversItsStart` shows it.
