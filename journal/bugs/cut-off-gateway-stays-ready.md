# A gateway that was cut off together with a node stayed ready

Status: fixed.

**Found by** the tester of clients, beside [the same mistake for Go clients](writers-stay-at-cut-off-gateway.md).

**How it showed.** `/readyz` passed while every request failed, so a load balancer kept sending Redis clients there.

**Cause.** Any node's answer counted, also that of one which was cut off too.

**Fix.** With `--http`, a gateway asks for one shard's position each second. If that fails, it tries eight shards, and eight nodes of other regions, or of other machines if there is one region. It is not ready once all of that has failed twice in a row.
Neither half would do alone. Shards that are down, or a far region that is lost while the shards still serve, would take every gateway out of its load balancer. A refused connection counts as an answer, since the machine was reached.

That still left a gateway ready if two machines of the only region were cut off with it, or two regions of many. It sees the same as when the others have died, and in a cluster of five machines those may be just one sync set.
So a count of silent machines cannot decide. If most of the nodes that it tries are silent but not all, it now asks a node that answers whether that reaches a majority of the control store. Nodes of the last release tell that too.

| Six machines with four shards, and a gateway on each side, one run each | Before | Now |
|---|---|---|
| All packets between two followers and the rest are dropped | Both stay ready for 50 s | The one with the followers fails after 12 s, and passes 0.8 s after the cut |
| The three members are paused for 25 s | Both stay ready | Both stay ready |

With two of six nodes running and the control store paused, it failed after about 18 s in each of four runs. A trace showed no starved or wasted round. Its node took over 12 s to find the store gone, and two rounds of 3 s follow.
That wait is gRPC's shortest keepalive of 10 s and its timeout of 3 s. One round could be saved, but a node that reconnects would then take its gateway out of the load balancer at a single look. The manual now gives the real time.

**Where it must stay ready.** A gateway may keep most machines or the control store, and lose every member. It then gets the same packets as if the members had lost power, and the manual promises that it does not fail for shards that are down.

**Cost.** One small request a second, and one for a node's status every few seconds while most machines are silent and no shard can be read.

**Tests.** `TestAGatewayThatIsCutOffWithANodeIsNotReady` and `TestAnOutageIsToldFromACut`.
