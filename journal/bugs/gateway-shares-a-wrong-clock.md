# A gateway that shared a node's wrong clock gave a wrong `TTL`

Status: fixed, at first [not below feature level 4](gateway-trusts-a-shared-clock-below-level-4.md). [A primary that does not answer](gateway-in-doubt-guesses-the-time.md) took a later fix.

**Found by** a reading of [the fix for a gateway's time](gateway-takes-one-wrong-clock.md), of which it was what is left, and then shown with real nodes.

**How it showed.** Of three hosts, one was down, and another restarted with its clock an hour ahead. Of 24 gateways whose own clock had the same error, as on that machine, 19 gave a `TTL` that was an hour short. The key kept its life.

**Cause.** A node with no agreed time tells the latest that it allows for. The gateway doubted that only if its own clock disagreed.

**Fix.** The gateway also asks the node that told the time for `AgreedTime`. Unless the last such answer fits, it doubts its time, and asks the primary as before. It does not let the router look for a node that answers, since a refusal would then count against the node that serves its reads.

**Cost.** Up to two more small requests a second from each gateway. A `TTL` in its first moments asks the primary.

**Test.** `TestAGatewayThatSharesAWrongClockDistortsNoLifetime`.
