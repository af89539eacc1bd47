# A new Go client's token does not cover the client's start

Status: open.

This was found by reading, after the same flaw was shown on Redis connections. A new client caps each read's age at its own, so a restarted program sees nothing older than
it saw before. A token that it exports in its first 5 s lists only the shards that it has touched since. Another client that resumes the token can read
any other shard from before the restart, by up to 5 s.

Three fixes were worked through, and none was built.

| Option | Why not |
|---|---|
| Learn the positions first, as `CS.TOKEN` does | `Token` has no context and no error, and may be called from callbacks that must not block. |
| Export the token that stands for everything committed so far | A session that resumes such a token exports one again. In a cookie it would go round for ever, and make all of that user's reads wait for the primary after any restart. |
| Put the time of the start in the token | Released clients and nodes refuse a new format, and they run beside new ones exactly when those have just started. |

Until then, read the keys before exporting a token for them, or keep the token from before the restart.

`TestCluster/ANewClientsTokenCoversItsStart` shows it, and is expected to fail.
