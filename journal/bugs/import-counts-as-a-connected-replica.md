# A source can count an import among its connected replicas

Status: a limit, [stated for imports](../../docs/from-redis.md). Cascade loses nothing, and Valkey counts any reader of its stream, `valkey-cli --replica` too.

**Found by** the developer of imports, in the source of Valkey.

**How it showed.** A source with `min-replicas-to-write 1` loses its replica, and takes writes until the import has hung up. That is about 0.1 s, or `min-replicas-max-lag` if the import is paused. By the code, `WAIT` also counts the import for a write from before the source had any replica, and a `FAILOVER` with no real replica waits where it would be refused.

**Cause.** The server has no way to send its stream to a connection that it does not count.

**Why it is open.** [The import acknowledges nothing, and hangs up](source-fails-over-to-the-import.md), which is all that it can do from its side. The old `SYNC` is counted too at first, and cannot resume. Raising `min-replicas-to-write` by one does not help, since the import then hangs up. An RDB file avoids all of it.

**Test.** `TestAPausedImportDoesNotCountAsAConnectedReplica` is expected to fail.
