# Below feature level 4, a gateway that shares a node's wrong clock gives a wrong `TTL`

Status: fixed.

**Found by** the tester of [the fix for level 4](gateway-shares-a-wrong-clock.md), on real processes that were held at level 3.

**How it shows.** Of three hosts, one is down, and another restarts with its clock an hour ahead. A gateway whose clock has the same error can give a `TTL` that is an hour short. The key keeps its life.

**Cause.** The gateway asks for an agreed time only from level 4. Before that it checks a node's time against its own clock alone.

**Fix.** [No cluster serves below level 4](../one-level.md), so a gateway always asks for an agreed time, and the check against its own clock is deleted.

**Test.** `TestAGatewayDoubtsATimeThatOnlyItsOwnMachineHasShown` checks the gateway's rule, with no nodes.
