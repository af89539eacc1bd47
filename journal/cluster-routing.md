# Routing a cluster client's `CS.` commands

The owners, the redirections and the refusals on this page have since given way to [one master](one-master.md).

## The problem

A cluster client keeps a key's commands in order only by sending them on one connection, and it does not know where Cascade's own commands have their keys. With no fault, two `CS.SET`s that
ioredis sent without waiting ended at the first in 31 of 200 tries. Plain `SET`s never did. go-redis [split a batch from its pipeline](bugs/cluster-batch-leaves-its-pipeline.md) in about a third of the tries.

## Options

| Design | Outcome |
|---|---|
| Describe the keys in `COMMAND` | It serves redis-py. ioredis and go-redis do not ask. |
| Redirect or refuse a command that reaches another node than its owner | 115 of 200 pipelines stayed wrong with `MOVED`, and over half of all batches failed with a refusal. |
| Put every command's key in its second word | It would serve go-redis, and not ioredis, which picks any node. Not built. |
| One owner for all slots | Most reads would go through a node without the shard. Not built. |
| **`FCALL name 1 key arguments...`, and refuse what a library misroutes** | Chosen. go-redis 9.24, ioredis 6.2, and redis-py 4.3 and 7.4 each kept the order in 200 of 200 tries. |

Every cluster client knows where `FCALL` has its key. The key is given again among the arguments, so that one rule covers `CS.BATCH`, `CS.MGET` and `CS.CHANGES`, whose first argument is no key.
The node checks that both have the same slot.

A library is known by the name that it gives with `CLIENT SETINFO`. The owner refuses a bad spelling too, since a program that failed only on some keys would pass its tests.

## The price

Programs on ioredis must respell every keyed `CS.` command, and those on go-redis three of them, even if they called `SetFirstKeyPos` or always waited for the reply.
A library with an unknown name is taken to route by the second word. One with no name is taken for redis-py 4, so a version of ioredis that gives none is not protected.

The refusals wait for feature level 2. Older nodes do not know `FCALL`, so otherwise no spelling would work throughout a rolling upgrade.
