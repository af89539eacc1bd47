# Lost watches

ioredis reconnects by itself, and then sends a transaction whose `WATCH` died with the old connection. Three planned restarts [lost 109 of 416 additions](bugs/exec-runs-unguarded-after-reconnect.md).
The new server sees only a connection's first transaction, with no watch. The old one may have crashed.

| Option | Outcome |
|---|---|
| Fail the first `EXEC` of every ioredis connection that has not watched | Built by the tester: 453 of 453 additions, with 6 errors. But every program that never watches gets an error on each connection. |
| Refuse `WATCH` from ioredis, as the cluster port does | Not built. It leaves no gap, and stops every such program at the upgrade, with no fault. |
| Only wait for the `EXEC` when stopping | Kept as well. It does nothing for a crash, a cut or a proxy's reset. |
| Note a watch when its connection ends | Not built. It is exact and nearly free, and a crash leaves no note. |
| One mark for the cluster, in the layout | Not built. One program's `WATCH` would fail all the others' first transactions. |
| A key for each open watch | Not built. It is the most exact, but takes two commits for each watch, and scans, counts, feeds and backups would all have to hide it. |
| A request id for each watched key and tag | Chosen. |

A shard already remembers request ids for three minutes, through any failover, and no read shows them. So a mark needs no new stored format. Its id is a hash of the key or tag, the minute and the connection's name.
An id cannot be renewed while it is remembered, which is why it holds the minute. A transaction asks for four minutes' ids side by side, and so finds a mark for at least two minutes.

The first design asked with an ordinary write that cannot succeed. But a router marks a write as a repeat in a failover, and a primary logs a repeat's failure. The question would then have taken the next minute's id, just when clients reconnect.
So a primary never logs an `Inquiry`. One of an earlier release still does, which can hide a mark for a minute or two during an upgrade.

An id cannot be withdrawn either. So a mark does not say whether its watch is still open, and a program that mixes watched and unwatched transactions on one tag gets a needless error on some new connections.
