# A gateway that doubts its time gives a wrong `TTL` while the primary is silent

Status: open.

**Found by** a reading of [the fixes for a gateway's time](gateway-shares-a-wrong-clock.md), of which it is what is left, and then shown with real nodes in three runs of three.

**How it shows.** Of three hosts, one is down, and another restarts with its clock an hour ahead. The primary is then paused. For the 5 s in which near reads go on, a gateway can give a `TTL` that is an hour short. The key keeps its life.

**Cause.** The gateway doubts the time that it was told, and asks the primary. With no answer after a second, it goes by the told time.

**Why it stays.** Nobody that it can reach knows the time then, so the only right answer is an error. Lifetimes are worked out while a reply is being written, where there is no way to fail. That change has not been tried.

**Test.** `TestAGatewayInDoubtDistortsNoLifetimeWhileThePrimaryIsSilent` is expected to fail, and shows it if a gateway reads from that node.
