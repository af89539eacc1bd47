# redis-py cannot outlive its only owner

Status: a limit, since redis-py keeps only the addresses in its map, which now always names [one master](../one-master.md). The [manual](../../docs/libraries.md#redis-cluster-clients) says what to set. The rest of this page is about the owners of earlier releases.

**Found by** the review of the manual, which admitted it.

**How it showed.** With one shard, or one node in the region, `CLUSTER SLOTS` named one node. redis-py replaces its first addresses by those in the map, so it failed for as long as that node was down.

**Attempts.** Where one node owns every slot, redis-py was given up to two more living nodes of the region. Three forms were built, and tried with redis-py 7.4 on five nodes with one shard, whose owner was killed.

| They appear as | Outcome |
|---|---|
| Replicas of the owner's range | A client that reads from replicas could pass its own write, so it had to be left out, and stayed stranded. The manual also promises that owners have no replicas. |
| Replicas of an empty range | The asyncio client never revises a node's role. Once a former replica was the only master, every call raised `IndexError`. |
| Masters of empty ranges | The plain, RESP3, replica-reading and asyncio clients all went on. But [a scan of a tag failed](spares-break-a-tag-scan.md) with no fault. |

**Why no other form works.** redis-py keeps only the masters and replicas of its map. A replica breaks the promise above, and so does a second master that has some of the shard's slots, since each shard is promised one owner. That leaves a master without slots, which gets every `SCAN`.
If it refuses, a scan that works today fails. If it lists the keys, each comes twice. If it lists none, a client whose old map has it as the only owner is told that the tag is empty, and the node gets the same bytes from both clients.

**A region of one node.** redis-py keeps only the addresses in its map, so to outlive a region's only node it must be told of another region's. The manual promises that it is not.
The promise has a reason: a node cannot know its caller's region, so any refresh that asked the far node would move the client there for good.
Version 4 gives no name, and unknown libraries may reject an empty range.

**Test.** `TestRedisPyOnItsDefaultsWaitsForItsOwnServer`.
