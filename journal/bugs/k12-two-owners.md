# Replica reads went backwards when nodes disagreed on the owner

Status: fixed.

The manual admitted three cases: a node without the new layout, a stopped clock, and a third node in line that was cut from the first two. The tester of admitted limits showed all three.

The owner read behind the primary on a lease that it inferred from its own probes. Nobody had granted it.

The lease is gone, and [ownership is only a hint](../redis-cluster.md#ownership-is-a-hint). A replica read now costs a round to the primary.

`TestAClusterClientsReadsAreLinearizableUnlessTheyNameAPosition` shows it.
