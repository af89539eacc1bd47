# A change of owner crashed PHP programs that use `RedisCluster`

Status: open for a node that is cut off. Fixed for drains, restarts, deaths and moves.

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

**What is left.** A node that is cut off must send its clients away, and names the shard's heir. If that owns no other shard, phpredis lacks it and crashes.
Naming some other owner would make a nameless ioredis change nodes twice within milliseconds, so that [its writes could swap](silent-owner-reorders-writes.md). An error in place of `MOVED` would keep phpredis at that node for the whole cut.

**Tests.** `TestANamelessClientIsReferredOnlyToTheNodeThatItAsked` and `TestPhpredisOutlivesAnOwnerThatItsMapLacks`. `TestPhpredisOutlivesACutWhoseHeirItsMapLacks` is expected to fail.
