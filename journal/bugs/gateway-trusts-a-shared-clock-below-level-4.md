# Below feature level 4, a gateway that shares a node's wrong clock gives a wrong `TTL`

Status: open.

**Found by** the tester of [the fix for level 4](gateway-shares-a-wrong-clock.md), on real processes that were held at level 3.

**How it shows.** Of three hosts, one is down, and another restarts with its clock an hour ahead. A gateway whose clock has the same error can give a `TTL` that is an hour short. The key keeps its life.

**Cause.** The gateway asks for an agreed time only from level 4. Before that it checks a node's time against its own clock alone.

**No fix has been tried.** It could always ask the primary below level 4. That takes a write, so `TTL` would be refused in each failover, and for good with a read-only token, until the level rises. Or it could ask those nodes that are new enough.

**Test.** `TestAGatewayDoubtsATimeThatOnlyItsOwnMachineHasShown` is expected to fail. It checks the gateway's rule, with no nodes.
