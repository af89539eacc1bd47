# Redis Cluster clients, and one connection across regions

The owners, the redirections and the refusals on this page have since given way to [one master](one-master.md).

## Telling a cluster client from a standalone one

Only `MOVED` makes the Node clients look for a shard's new nodes, and a standalone client must never get it. But their data connections
send nothing that a standalone one does not: the slots are fetched on a connection of their own. So the two need different addresses.
A fourth port would need a flag, a field in the layout and a step in every upgrade. The port for nodes and Go clients is in the layout
already, and its greeting cannot start with `*`. So it hands such connections over.

## Ownership is a hint

The design in the next section failed. Its lease argued that a stand-in is never behind the owner, but the harm comes when any other node is ahead: by an `MGET`, a feed, a keyless write or a slow pipeline.
A lease that a majority grants would still fail with a stopped clock, and a round among the region's nodes for each read would cover none of those four. So a read on the cluster port has age 0 unless it names a position.
That costs a replica read the trip to the primary, 284 ms in place of 0.16 ms in the farthest of six regions.

Any node can then serve any key, and `MOVED` only refreshes maps. It is dangerous, because the client resends that command behind later ones.

| Who gets `MOVED` | Why, or why not |
|---|---|
| Every command at another node | A change of opinion in mid-pipeline reordered writes. |
| A lone write too | The next write may be on its way, and would pass it. |
| Nobody | Maps would stay stale, and nothing would tell a client of a dead machine. |
| **A read that nothing follows for 5 ms** | At worst it shows a write that the client sent later without waiting for it. |

A node refers a slot at most once a second. So two nodes that disagree cannot send a client to and fro, whatever the cause and however long it lasts.

## Replica reads on a lease

| Design | Why, or why not |
|---|---|
| Name the region's followers as replicas | Clients spread one key's reads over them, on old connections and with no position. A throwaway build that did so failed `sessions` in `cascade verify` 56 times in 20 s. |
| The same, with every read linearizable | Right, but a read then costs the distance to the primary: 66 to 284 ms in six regions. |
| One master and one replica for a shard | redis-py and node-redis alternate between the two. |
| One node for a whole group | A client that knows only that node cannot find the next. |
| **One owner for a shard, and no replicas** | The owner's session orders all reads, and shards spread the load. ioredis and node-redis never send `READONLY`, so their plain reads stay linearizable. |

A change of owner is the danger. A stand-in reads linearizably, so it is behind nobody. The first in line reads behind the primary only while it hears from the
second, and has for 3 s. That is a lease, and the only one in Cascade: with no position from the client, time is all that is left. Real clients mostly reconnect
when they change nodes, which is safe by R3, so a build without the lease also passed `verify`. A test of the rule itself was removed with the lease.

The first version redirected as soon as its layout changed. Nodes adopt a layout up to 200 ms apart, so the old and the new owner sent clients to and fro: go-redis
had 19 and 57 failures in one move. The old owner now keeps the shard for a second, and there are none.

## One connection across regions

Medians in milliseconds, with ioredis and TLS in the primaries' region, where a lone `SET` takes 67:

| Load on one standalone connection | At first | All TLS records in one batch | Reads as conditions of the writes |
|---|---|---|---|
| 40 `SET`s a second, one shard | 2,513 | 106 | 98 |
| 20 `SET`s and 20 `GET`s, one shard | not measured | 2,675 | 128 |
| The same over all shards, after `CS.ORDER SHARD` | 3,420 | 131 | 105 |
| The same, from the farthest region, where a lone `SET` takes 284 | 20,905 | 908 | 516 |
| The same over all shards, in the default order | 3,419 | 3,876 | 3,527 |

Each change between reading and writing cost a round trip. Now the reads come from a near copy, and the writes go as one entry that checks the versions read.
At first such an entry could also overwrite a key that it had read. The replies were in order, but no position had the state that the read showed, and `verify` said so. The entry now ends there.

**The last row is unsolved.** Writes to shards with the same primary could share a round trip only if both were in flight at once. Shards fail over one by one, so
either may then survive alone: [the order of a pipeline](pipeline-order.md) has the argument. A chain on the primary is safe, but still pays a commit of 62 ms or more for each
change of shard, which allows 16 a second. So the default keeps its order and its price. A cluster client promises no order between shards, and its connections start without one.

## Tokens

A node's session can hold every shard, which took 11 KB at 4,096. Listing only the shards that a connection used fails with a pool. A time of day would need clocks that agree.
So a token that would pass 2,048 characters lists nothing, and whoever resumes it reads as a new connection does. That costs its next reads one proof.
