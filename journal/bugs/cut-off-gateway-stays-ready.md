# A gateway that was cut off together with a node stayed ready

Status: open for a cut together with several machines of a cluster's only region. Fixed otherwise.

**Found by** the tester of clients, beside [the same mistake for Go clients](writers-stay-at-cut-off-gateway.md).

**How it showed.** `/readyz` passed while every request failed, so a load balancer kept sending Redis clients there.

**Cause.** Any node's answer counted, also that of one which was cut off too.

**Fix.** With `--http`, a gateway asks for one shard's position each second. If that fails, it tries eight shards, and eight nodes of other regions, or of other machines if there is one region. It is not ready once all of that has failed twice in a row.
Neither half would do alone. Shards that are down, or a far region that is lost while the shards still serve, would take every gateway out of its load balancer. A refused connection counts as an answer, since the machine was reached.

**Cost.** One small request a second.

**What is left.** In a cluster of one region, a gateway that is cut off together with several nodes' machines can stay ready, since it sees the same as in an outage of all the others.
The manual promises that it stays ready then. Its nodes could say whether they reach the control store, which would tell some of these cases apart. That was not built.

**Tests.** `TestAGatewayThatIsCutOffWithANodeIsNotReady` and `TestAnOutageIsToldFromACut`. `TestAGatewayThatIsCutOffWithTwoMachinesOfTheOnlyRegionIsNotReady` is expected to fail.
