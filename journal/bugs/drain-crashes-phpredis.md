# A change of owner crashed PHP programs that use `RedisCluster`

Status: fixed. Shards have no owners any more: each server is [a cluster of one master](../one-master.md), and sends no `MOVED`. The rest of this page is about the owners.

**Found by** the tester of clients. The last release has it too.

**How it showed.** On five nodes with four shards, phpredis 5.3.7 died of SIGSEGV in `get` when its key's owner was drained, in four of four processes.

**Cause.** At a `MOVED` to a node that is not in its map, `cluster_update_slot` of phpredis walks the old master's list of replicas, which is null if there are none. Its source has the fault in 5.3.7 and 6.2.0, and not in 6.3.0.

**Fix.** phpredis gives no name and speaks RESP2. The `MOVED` for such a client's lone read now names the node that was asked, at most once a second on a connection. Any node serves any key.

| Other option | Why not |
|---|---|
| Give each range a replica | The manual promises none, and a master that phpredis learns from `MOVED` again has no list. |
| Name the owner if it has been one for long | The map may be older, or from another node at a moment when that owner was down. |
| Send such a client no `MOVED` | Older versions of ioredis and go-redis give no name either, and need one to leave a silent owner. |

**Cost.** A nameless client that does not renew its whole map stays with the former owner until it is made anew. If that node has given up its copy, reads take one more hop.

**A node that is cut off** must send its clients away. It named the shard's heir, and phpredis crashed if that owned no other shard.
Naming another owner for every nameless client would make an old ioredis change nodes twice within milliseconds, so that [its writes could swap](silent-owner-reorders-writes.md). But ioredis and go-redis spell commands in small letters, and phpredis never does.
So a nameless RESP2 client that [spells in capitals](raw-command-makes-phpredis-pass-for-ioredis.md) is now sent to another machine's node that owns some shard while all are up. A node that comes back counts that one among its stand-ins.

With three shards on six machines, each owner in turn lost all packets to the others, beside two PHP programs. All six died before, and none now. Each had one exception, and no wrong value.
The price is that such a client stays with that node, which need not hold the shard.

**What is left.** With one shard the map names only the node that is cut off. The manual promises that this answers `MOVED` and names another machine, that there is no `ASK`, and that an owner has no replicas. Any answer within those promises crashes the library.
A second master without slots [breaks the scan of a tag](spares-break-a-tag-scan.md), which works today just where there is one owner. A map also lacks the node that is named if it is from before that became an owner, or from a moment when it was down, unless [the node saw that it still was](refuge-is-a-dead-node.md).

**Test.** `TestEachServerIsAClusterOfOneMaster`.
