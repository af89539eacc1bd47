# A cluster client's `CS.BATCH` or `CS.MGET` could pass the rest of its pipeline

Status: fixed.

**Found by** the tester of client libraries.

**How it shows.** With no fault, go-redis and redis-py sent `SET k first` and `CS.BATCH SET k second` in one pipeline. The key ended at `first` in about a third of the tries. With go-redis, `CS.MGET 1 k` also showed a later write of its pipeline.

**Cause.** The key is not the command's second word, so the client sent it to another node than the `SET`, at the same time.

**First fix.** `COMMAND` names the third word as the key, and also the tag of `CS.DELTAG`. To a library that calls itself redis-py or go-redis, it lists a batch's first words as subcommands, each with its key's place.
So a leading `ID` works too. redis-py 7.4 then kept the order in every try, with and without asyncio. So did go-redis 9.24 with `CommandMetadataPreferLive`.

Showing the subcommands to every client failed, because the asyncio client of redis-py 4.3 then sends no batch at all. Having redis-py ask for the key [stopped its batches when a node died](batches-die-with-default-node.md).

**What that left.** By default go-redis never asks for `COMMAND`, and takes the second word of any command that it does not know for the key. That also covers `CS.CHANGES`. redis-py before version 5 gives no name, and still sends a batch that begins with its `ID` to that word's node.

**Tried.** Each was built and run with go-redis on five nodes, with 200 pipelines of each kind.

| Rule for a batch on another node than its key's owner | `SET`, then batch | Batch, then `SET` | A batch alone |
|---|---|---|---|
| Run it | 46 wrong | 94 wrong | Right |
| Answer `MOVED` | Right | 115 wrong | Right |
| Refuse it | 120 errors | 115 errors | 115 errors |

**Why no node can order them.** go-redis splits a pipeline by node, and sends the parts at once, with no mark of their places. So both orders give every node the same bytes, and any rule gets one of them wrong.
A refusal fails a lone batch too, which any node is promised to take. One connection would carry both only if one node owned every slot, and the shards are promised to be spread over the nodes that hold them.

**Fix.** So the client must route the command itself. Every `CS.` command can be [spelled as an `FCALL`](../cluster-routing.md), and the spellings that a library misroutes are refused.

**Tests.** `TestTheClusterPortRefusesWhatALibraryWouldMisroute`, and with real clients `TestABatchKeepsItsPlaceInAGoRedisClusterPipeline`, `TestABatchKeepsItsPlaceInARedisPyClusterPipeline` and `TestTheClusterClientsOfNodeKeepAKeysCommandsInOrder`.
