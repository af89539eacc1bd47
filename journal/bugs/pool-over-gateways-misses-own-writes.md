# A pool over two gateways missed its own writes

Status: fixed.

**Found by** the tester of known bugs.

**How it showed.** A pool had a connection to each of two gateways on their defaults, as behind a load balancer. With no fault it missed its own confirmed write in 1% to 10% of its reads, and some reads went backwards.

**Cause.** Each gateway has a session of its own, and made quick reads by default wherever it listened.

**Fix.** A gateway that listens beyond loopback begins its connections with linearizable reads, as a node does. `READONLY` or a given `--max-age` asks for quick ones.
No quick default can be right there: the second gateway gets the same bytes whether or not the pool has just written elsewhere. See [pools and resends](k19-pools-and-resends.md) for those who ask.

**Cost.** Such a gateway's plain reads take a round to the primary, which may be in another region, until the operator gives `--max-age 5s`.

**Test.** `TestAPoolOverGatewaysBeyondLoopbackReadsItsOwnWrites`. `cascade verify --scenario stock-clients --secure` has such a pool too, and `TestTheStockClientsPoolOverGateways` plays that step. With the servers of `c8817e44` it missed a write within six rounds, in 3 runs of 3.
