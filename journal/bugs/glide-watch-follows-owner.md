# GLIDE sent a transaction to another node than its `WATCH`

Status: fixed, for a GLIDE that gives its usual name.

**Found by** the tester of Redis clients.

**How it showed.** The cluster client of Valkey GLIDE 2.6.2 watched a key, another client wrote it, and the transaction still ran: 47 of 863 times during three planned stops. Others failed on watches of other shards, which had been left on their connection.
On a Valkey Cluster, 8 of 3,412 ran unguarded in three planned failovers.

**Cause.** GLIDE routes each command by itself, to the owner in its present map, or to a random node while that one is away. So `MULTI` came on a connection that had no watch, with the same bytes as a transaction that needs none.

**Fix.** The cluster port refuses `WATCH` on the connections that a GLIDE client shares, as it does [for ioredis](../cluster-routing.md). A connection from `scopedConnection` keeps to its node, and may still watch.
GLIDE pings a shared connection before its first key, and not a scoped one, which tells them apart, [unless the program pings its scope](glide-scope-that-pings-cannot-watch.md). In five planned stops, every shared watch then failed, and all of 1,154 scoped transactions were guarded.

**Cost.** A program that watches on GLIDE's cluster client gets an error, and must use a scope or `IFVERSION`. The rule rests on how the library for Node.js 2.6.2 begins a connection. A program that sets `libName` is not recognised, and stays with [the open bug](lost-watch-leaves-no-mark.md).

**Test.** `TestGlideMayWatchOnlyOnAConnectionOfItsOwn`.
