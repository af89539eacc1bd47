# A gateway that shares a node's wrong clock gives a wrong `TTL`

Status: open.

**Found by** a reading of [the fix for a gateway's time](gateway-takes-one-wrong-clock.md), of which it is what is left, and then shown with real nodes.

**How it shows.** Of three hosts, one is down, and another restarts with its clock an hour ahead. A gateway whose own clock has the same error, as on that machine, can give a `TTL` that is an hour short. The key keeps its life.
By the code, so can any gateway whose primary does not answer.

**Cause.** A node with no agreed time tells the latest that it allows for. The gateway doubts that only if its own clock disagrees.

**No fix has been tried.** From feature level 4, the gateway could ask for `AgreedTime`, and doubt its time while that is refused.

**Test.** `TestAGatewayThatSharesAWrongClockDistortsNoLifetime` is expected to fail, and shows it if a gateway draws that node.
