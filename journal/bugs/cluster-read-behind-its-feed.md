# A replica read was older than the feed

Status: fixed.

The tester who followed up leads got a change from `CS.CHANGES`, and then an older value from the key's owner.

Any node served the feed, and the owner's session knew nothing of it.

Reads on the cluster port are now linearizable, since [ownership is only a hint](../redis-cluster.md#ownership-is-a-hint). A replica read now costs a round to the primary.

`TestAClusterClientsReadsAreLinearizableUnlessTheyNameAPosition` shows it.
