# A stand-in wrote on after the owner was back

Status: fixed.

The tester who followed up leads left a slow pipeline at a stand-in while the owner restarted. The client's next read, at the owner, missed its own last write.

The owner read behind the primary on a lease that it inferred from its own probes. Nobody had granted it.

The lease is gone, and [ownership is only a hint](../redis-cluster.md#ownership-is-a-hint). A replica read now costs a round to the primary.

`TestAClusterClientsReadsAreLinearizableUnlessTheyNameAPosition` shows it.
