# A gateway took one node's wrong clock for the cluster's

Status: fixed. [A primary that does not answer](gateway-in-doubt-guesses-the-time.md) took a later fix.

**Found by** the tester of recorded histories, on real processes.

**How it showed.** Of three hosts, one was down, and a secondary restarted with its clock an hour ahead. `TTL` was right on both nodes, and an hour short on some gateways.

**Cause.** A node with no agreed time tells the latest that it allows for, and a gateway took that as exact. So it never asked the primary, as a node in doubt does.

**Fix.** A gateway asks the primary for the time when its own wall clock is over 0.5 s from what it was told. Its own clock only raises the doubt, and never gives the answer.

**Cost.** While the two disagree, `TTL` costs a gateway about one request to a primary a second.

**What is left.** It still goes by the told time if the primary does not answer. [A gateway with the same wrong clock](gateway-shares-a-wrong-clock.md) was fixed later.

**Test.** `TestOneNodesWrongClockDistortsNoLifetime`.
