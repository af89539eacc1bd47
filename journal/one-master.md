# Each server is a cluster of one master

## The problem

A Redis Cluster client was told of an owner for each shard in its region, and the owners changed with every stop, drain and silence. [Three](redis-cluster.md) [rounds](cluster-routing.md) [of](changes-of-owner.md) fixes added hints, successions, send-offs, hand-backs and refusals by library, about 1,800 lines in all.
Thirteen bugs stayed open, and each fix for one library set off another: sending ioredis away doubled the pipelines of redis-rb, and sparing phpredis a crash broke the map of redis-py 4.

All had one cause. A library keeps a key's commands in order only while it sends them to one place, and it resends, scatters or closes connections whenever its map changes. A Redis command has no id, so no server can repair that afterwards.
Our wrong guess was that a cluster client needs many masters. In Redis it does, since each holds other keys. Here any server serves any key, so the owners only saved a hop.

## The options

The same programs ran on each target, with ioredis 5.11.1, GLIDE 2.6.2 and redis-py 7.4.0, through planned stops, kills and pauses of nodes, and on Cascade also drains. The last row is from a first draft of this change.

| Target | Faults | Keys that ioredis swapped | Batches that GLIDE swapped | Increments that redis-py doubled | Extra messages |
|---|---|---|---|---|---|
| Owners | 21 | 433 of 7,406 | 153 of 7,858 | 33 of 69,250 | 981 of 3,619 |
| Valkey Cluster 9.1 | 18 | 271 of 5,590 | 0 of 8,562, and 642 failed | 4 of 78,220 | 0 of 2,323, and 30 missed |
| **One master, at a gateway** | 23 | 0 of 7,405 | 0 of 10,409 | 0 of 89,244 | 0 of 4,441 |

In 17 stops and kills of the gateway itself, one key of 3,692 was resent and swapped, [as with any Redis](bugs/k19-pools-and-resends.md).

Naming the other servers too, as replicas or as masters of no slot, would help a client to find them. It was not built. Libraries ask any node of their map for the next map, and that node would name itself, so the client would move while its first server lives.
[An earlier trial](bugs/only-owner-strands-cluster-client.md) of those forms also broke redis-py in three ways.

## What each library does with several addresses

Each client had three gateways, or two in the pauses, and sent `INCR`s every 20 ms. Its own gateway was killed for 20 s or paused for 35 s. No client used a second gateway before the fault, none went back afterwards, and the Node.js clients, which sent three at a time, swapped none.

| Library | Went on after a kill | After a pause |
|---|---|---|
| ioredis 4.31, 5.11, 6.2 | 0.2 to 1.0 s, with no failure | No. 6.2 did after 6.1 s with `socketTimeout`, and not with `slotsRefreshInterval`. |
| redis-py 7.4 | No. With `dynamic_startup_nodes=False`, 0.3 s. | With that and a timeout, 6.0 s |
| redis-py 4.3.4 | No, even with that setting | No |
| go-redis 9.24 | 1.1 s, with one failure | No |
| node-redis 6.4; 4.7 | 5.9 s, with two failures; no | No, even with `socketTimeout` |
| GLIDE 2.6.2 | 0.1 to 0.7 s, with one to five failures | No |

GLIDE asks all its addresses for a map, and retries while they disagree. With three addresses it ran out of time in 4 starts of 9, and with two in none of 8.

## What it costs

- One client no longer spreads its load over the nodes, and most reads take a hop if its node lacks the shard. Plain reads on that port waited for the primary already.
- A node that is cut off no longer sends its clients away, and most libraries do not leave a silent machine. The manual therefore advises a gateway on the client's own machine.
- A gateway answers `CLUSTER`, so a library that detects clusters takes it for one.

## What was kept

- **The node's port for cluster clients.** Programs already reach it, and it keeps their reads linearizable and their order by shard. The first draft let `READONLY` give quick reads there, and `cascade verify` caught a read that went backwards.
- **The prefix that makes phpredis throw.** The draft dropped it with the other branches on libraries. That would have brought back [errors that look like absent keys](bugs/phpredis-takes-errors-for-absent-keys.md), which Valkey does not have.
- **`FCALL` as a spelling of `CS.` commands,** since programs use it. The subcommands that `COMMAND` showed to redis-py and go-redis are gone, because any slot now leads to the same server.
- **A stopping node's test for being cut off.** The draft gave its commands up whenever it had no proofs, which also holds for a healthy node that has been drained. It now pings another host first.

The remaining branches on a library's name concern standalone connections too: how long a stop waits for a pipeline, and the [lost watches](lost-watches.md) of ioredis.
