# Two nodes owned one shard

Status: fixed.

The tester of Redis clients filled an owner's port, or stalled the probes to it. A stand-in took writes while the owner served reads from its copy, and up to half of those missed a confirmed write.

The owner read behind the primary on a lease that it inferred from its own probes. Nobody had granted it.

The lease is gone, and [ownership is only a hint](../redis-cluster.md#ownership-is-a-hint). A replica read now costs a round to the primary.

`TestAClusterClientsReadsAreLinearizableUnlessTheyNameAPosition` shows it.
