# A client that only wrote stayed at a gateway that was cut off together with a node

Status: fixed.

**Found by** the tester of clients.

**How it showed.** One of two gateways and one follower lost the rest of the cluster. The writes of clients that had drawn that gateway failed after 15 s, although the other gateway was well.

**Cause.** A gateway called itself cut off only if no node told it the time, and a node does that however long it has had no proof.

**Fix.** The client's question names the shard. A gateway says that it is stalled if that shard's writes have found no way for 3 s, unless its forwarder reaches the members. The client moves to a gateway whose outlook is better. A stalled one still beats one that hears no node, so a dead shard keeps no client at that.

`/readyz` stays as it was. Such a gateway cannot tell its own cut from the death of the other nodes, and that must not empty a load balancer.

**Cost.** While a shard is down everywhere, its writers may change gateways, until each of those has tried it.

**Test.** `TestAWriterLeavesAGatewayWhoseNodesAreCutOff`.
