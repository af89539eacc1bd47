# Linearizable plain reads

## The problem

Plain Redis reads came from the node's copy, under the node's session. That is safe for a pool aimed at one node, and no client
library knows of the condition. A pool over five nodes missed its own acknowledged `SET` in 169 of 500 `GET`s
(`TestAPoolOverSeveralNodes` at `99a3844`). So the default became age 0, and `READONLY` gives the old behaviour.

That is easy for one read. A pipeline also promises that its commands take effect in order: after `SET value` and `SET pointer`,
the pipeline `GET pointer`, `GET value` must not show the new pointer with the old value.

## Options for a pipeline

| Design | Outcome |
|---|---|
| A round for each change of shard, as `CS.GET MAXAGE 0` has | In order, and 10 to 90 times slower for a pipeline (below). |
| One round for all, and no check | Each read is linearizable, but one copy may be past its proof while another is not. That shows the new pointer with the old value. Not built. |
| One round, and repeat whatever follows a shard that has moved | On a busy cluster every shard has moved, so this is the first row again. Not built. |
| Read everything twice, and compare versions | Always two rounds, and blind to a key that came and went. Not built. |
| **One round, and repeat only what follows a row that changed** | Chosen. Before the round, the node notes a committed position of every shard. A row with no later version held its value at that instant, so all such reads take effect together. |

An absent row has no version. Treating it as changed whenever its shard has moved would make a cache's misses cost a round each, so the
node looks in the end of the log for a deletion.

Milliseconds for one pipeline on a follower of five nodes with 16 shards, from `go test -run - -bench PipelinedReads ./internal/server/resp`
at `ce22177`. It is one run, on a 32-vCPU AMD EPYC VM with a load average near 50. In brackets, another connection writes the same keys.

| Reads in the pipeline | 1 | 32 | 256 |
|---|---|---|---|
| A round for each change of shard | 0.66 (1.5) | 16 (37) | 133 (290) |
| A shared round | 0.81 (1.7) | 1.6 (1.7) | 2.8 (3.1) |
| After `READONLY` | 0.06 (0.09) | 0.12 (0.17) | 0.46 (0.52) |

The price of the order is that a pipeline of keys which all change during every round still takes a round for each.

## Sharing rounds was not enough

`TestFloodThroughRESP` sends `GET`s from 1,000 connections to a primary, 256 at a time, while another client writes. One run each, on the same machine:

| | Reads/s | The other client's writes, p99 |
|---|---|---|
| Quick reads (`99a3844`) | 1,570,000 | 185 ms |
| A goroutine for each shard of a window, and each searches the log (`3aed400`) | 202,000 | 814 ms, and some failed |
| The same, with one request for a round open in each shard | 131,000 | Over 1% failed |
| The connection waits once, and then reads in its turn | 38,000 | 579 ms |
| **And all connections share one list of a shard's recent deletions** (`ce22177`) | 758,000 | 33 ms |

The first guess was the goroutines, which ran outside the line that keeps clients from crowding out the protocol. Removing them made it worse.
The cost was the search: each read of the log takes the protocol's lock, and a window did up to 16 of them.
