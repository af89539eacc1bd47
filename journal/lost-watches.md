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
| A request id for each watched key and tag | Chosen, and since [indexed by the primary](#an-index-on-the-primary). |

A shard already remembers request ids for three minutes, through any failover, and no read shows them. So a mark needs no new stored format. Its id is a hash of the key or tag, the minute and the connection's name.
An id cannot be renewed while it is remembered, which is why it holds the minute. A transaction asks for four minutes' ids side by side, and so finds a mark for at least two minutes.

The first design asked with an ordinary write that cannot succeed. But a router marks a write as a repeat in a failover, and a primary logs a repeat's failure. The question would then have taken the next minute's id, just when clients reconnect.
So a primary never logs an `Inquiry`. One of an earlier release still does, which can hide a mark for a minute or two during an upgrade.

## Watches that have ended

An id cannot be withdrawn either. At first a mark did not say whether its watch had ended, on the guess that this costs one needless error and a retry. That was wrong: a program that takes a new connection for each attempt [failed 20 of 20](bugs/ioredis-fresh-connection-always-conflicts.md).

| Option | Outcome |
|---|---|
| Let a transaction with a watch of its own pass | Not built. A plain `MULTI` still fails. |
| Remember ends in the server's memory | Not built. It does nothing behind a load balancer. |
| Let each mark fail one transaction only | Not built. A bystander could use it up, and the real one would run unguarded. |
| One sequence of marks for all servers, each with its end | Not built. Servers compete for each number, and a search reads every watch of three minutes. |
| A sequence for each server, with marks for "n has begun" and "all up to n have ended" | Built, and later replaced. Servers compete once a minute for a subject. A search finds the last of n watches in about 2 log2 n questions for each other server. |

The end is marked after the reply has left. In the other order, a crash between the two would let ioredis send the transaction again, unguarded. So a search waits up to a second for an end, which also covers a short watch that is open on another server.

That alone deadlocked: two first transactions on different servers each waited for the other's watch. Ten clients on one tag, over three servers, got 82 errors and 14 commits in ten seconds.
So a transaction that waits also writes numbered marks which say that its server has lost no watch of its subjects. Two new ones end another's wait, since the first may have been sent before a crash. Idle watches write none, or a client that was cut off from one server would run unguarded on the next.
The same ten clients then got no error and 353 commits, against 2,900 with no marks at all, side by side on a busy machine. Every attempt there has a new connection, and so searches.

A server trusts its own open connections. That gives up one case which the first design caught: a client that comes back to the same server while its old connection still looks open there.

## An index on the primary

The sequences failed far from the primary. A search took a round trip for each question, so [four gateways with four watches each used up a command's time](bugs/first-ioredis-transaction-times-out.md).
And a reply that has left [can still be lost](bugs/exec-in-flight-is-resent-unguarded.md).

| Option | Outcome |
|---|---|
| Ask many questions side by side | Not built. It still takes several rounds, and a request for each server and minute. |
| Leave the watch open unless its client has acknowledged the reply | Not built. A proxy acknowledges what it then drops. |
| Let members recognise a mark by its id, and index the open watches beside their receipts | Chosen. One question lists them. The ids are stored as before, so the index is rebuilt with the receipts and needs no feature level. |

An `EXEC` now also leaves a mark of its own words, which shows any copy of it. So its watch can end as soon as it arrives, and two first transactions no longer wait for each other. The sequences, the marks of life, and the minute in a watch's id all went.

## What no server can do

Take two runs. In both, a connection watches `k` and is then silent, or closes. A new connection with the same name sends `MULTI`, `SET k` and `EXEC`.
In one run that is the first client again, and it must fail. In the other it is a process that never watches, and it should run. Every server gets the same bytes at the same times, so any rule is wrong in one.

An address does not tell them apart, since processes share one behind a proxy. Nor does a look at the first connection, since a proxy may close it or keep it open, whatever became of its client.
Nor can a server give ioredis something to bring back. On a new connection it repeats only what its program has set.

So each rule chooses between [a needless error](bugs/unended-watch-fails-others.md) and [an unguarded write](bugs/lost-watch-leaves-no-mark.md). The only way out of both is to refuse `WATCH`, which stops every such program with no fault.
The error is chosen where a lost watch is likely: for a library that is known to lose them, on a tag that was watched. phpredis 5.3 and node-redis check for a reconnect themselves.
