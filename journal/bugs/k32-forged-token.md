# A forged token failed every later read of its session

Status: fixed.

The manual admitted this. A token has a checksum and no signature, so anyone can make one with a position that does not exist. A session that resumed it
from a cookie failed each read of that shard for good, and so did a pooled Redis connection.

The session merged a token's positions with those that nodes had given it, and could not take one back.

They are now kept apart. Once a read fails with `BEHIND` at a position that only a token named, the session drops it, and requires instead all that had committed by that
moment. That covers any true token which the false one had replaced.

| Option | Why not |
|---|---|
| Sign tokens | A cluster without credentials has no key, and every client that makes tokens would need it. |
| Drop the position with no error | A true token that is ahead of the cluster means lost data, and somebody must be told. |

The one read that fails may be another user's, if users share a session or send a token apart from its reads. A local read drops nothing, since its copy may only be behind. For 5 s afterwards the session's reads may wait for a proof.

`TestAForgedTokenFailsOneReadAndLosesNoTruePosition` and `TestResumeBindsOneConnection` show it.
