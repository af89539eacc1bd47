# A gateway that doubts its time gave a wrong `TTL` while the primary was silent

Status: fixed.

**Found by** a reading of [the fixes for a gateway's time](gateway-shares-a-wrong-clock.md), of which it is what is left, and then shown with real nodes in three runs of three.

**How it showed.** Of three hosts, one is down, and another restarts with its clock an hour ahead. The primary is then paused. For the 5 s in which near reads go on, a gateway can give a `TTL` that is an hour short. The key keeps its life.

**Cause.** The gateway doubted the time that it was told, and asked the primary. With no answer after a second, it went by the told time.

**Fix.** Nobody that it can reach knows the time then, so `TTL` and `PTTL` get `UNAVAILABLE`. From feature level 4, a time that two hosts have shown is no longer doubted for differing from the gateway's own clock.
Otherwise a gateway with a wrong clock would refuse them in every failover, and for good if its token cannot ask the primary, which takes a write.

**Cost.** Below level 4, a gateway whose clock is over 0.5 s off does refuse them in those two cases. A node whose own vote is tied still answers with the longer count, by which its keys live.

**Test.** `TestAGatewayInDoubtDistortsNoLifetimeWhileThePrimaryIsSilent`.
