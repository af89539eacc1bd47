# A Redis read through a gateway missed a Go client's write

Status: fixed.

**Found by** the tester of clients.

**How it showed.** A Go client wrote a key through a gateway, and a Redis client then read it through the same gateway. With no fault, 1% to 8% of the reads gave an older value.

**Cause.** The gateway's session belonged to its Redis server. A Go client's requests neither raised it nor were bound by it.

**Fix.** The gateway makes one session, and gives it to both paths. Only observing the Go clients' positions would have mended the find, and left a Go read free to miss a Redis write.

**Cost.** A Go client's read waits until its follower has every write of that shard that the gateway has confirmed, as a Redis client's does. If the primary dies just after such a write, that is a wait for the failover.

**Test.** `TestGoAndRedisClientsOfAGatewayReadEachOthersWrites`.
