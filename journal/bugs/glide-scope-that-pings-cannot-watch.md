# A scope of GLIDE that begins with `PING` cannot watch

Status: fixed. Shards have no owners any more: each server is [a cluster of one master](../one-master.md), and sends no `MOVED`. The rest of this page is about the owners.

**Found by** the tester of the client fixes. It came with [the refusal of a shared connection's `WATCH`](glide-watch-follows-owner.md).

**How it shows.** A program calls `ping` on a new connection from `scopedConnection`, and its `WATCH` then gets `ERR`. The pool lends that connection again, so 5 of 5 scopes were refused after one ping, and none without it. Nothing is written, and `c8817e44` refuses none.

**Cause.** The cluster port knows a shared connection by the `PING` that GLIDE sends before its first key. A program's own ping has the same bytes.

**What was considered.** In a trace of GLIDE 2.6.2 for Node.js, a shared connection also began with `HELLO 3` and pinged twice, and the scope sent no `HELLO`. But a program can choose RESP2 for its shared connections, and can ping a scope twice.
Neither rule was tried. A shared connection that passes for a scope loses updates in silence, while the opposite mistake gives an error. That error now names the ping.

Use a key on a scope before its first ping, or use `IFVERSION`.

**Test.** `TestEachServerIsAClusterOfOneMaster`.
