# A cluster client's writes can swap if their first owner stands still

Status: fixed. Shards have no owners any more: each server is [a cluster of one master](../one-master.md), and sends no `MOVED`. The rest of this page is about the owners.

**Found by** reading the code, as the rest of [the bug with drains](owner-change-reorders-writes.md).

**How it shows.** A client sends a write, and neither waits for it nor hangs up. The network holds it, or its node is paused or over a second behind. The client gets a new map, and its next write of the key lands first.
A map also passes over an owner that is silent for a quarter of a second, and its stand-in does not wait for it. Of two nodes that both gain and lose shards in one layout, one [gives way](../changes-of-owner.md), lest they wait in a circle.
The same can happen when ioredis [sends a closed connection's commands to several nodes](closed-owner-scatters-writes.md), or if a client keeps an old map for over a minute in which nobody uses one for that shard.

**Why no node can order them.** The new owner gets the same bytes as from a client that has nothing under way elsewhere, and is promised to serve that one while the old owner is silent.
An old owner that gets the first write late cannot tell it from another client's, which was sent later and must run. Nothing names a client on both connections.
An owner that was only paused or behind knows when the write arrived, and could fail it if its key has been written since. That [was built](../changes-of-owner.md) for drains. It kept the order of 56,811 keys with 90 errors, but fails every other client of a hot key too.

Wait for a write's reply before the next write to its key, or send both in one pipeline or transaction.

**Test.** `TestEachServerIsAClusterOfOneMaster`.
