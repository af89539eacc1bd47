# A replica read went back behind an `MGET`

Status: fixed.

The tester of Redis clients read two keys with one `MGET`, and then got an older value of the second from its owner. It took no fault.

The first key's owner read the second at age 0. The other owner never learned that position, and answered from its copy.

Reads on the cluster port are now linearizable, since [ownership is only a hint](../redis-cluster.md#ownership-is-a-hint). A replica read now costs a round to the primary.

`TestAClusterClientsReadsAreLinearizableUnlessTheyNameAPosition` shows it. `cascade verify` sends such pairs too.
