# A node of a copied cluster condemned the original's store

Status: fixed.

The tester of recovery started one node of a rehearsal copy with the original's `--control`. It marked the store as lost. No shard could fail over, while `status` said "Healthy".
`cascade recover` then took the copy's layout, and emptied a shard.

A copy keeps the cluster's id and has a higher floor, so it looked like a witness of a rollback. Its name was checked only after the mark. Idle nodes never heard of the mark, so the
rebuild knew of no layout but the stranger's.

A node that the store knows at another address must now win its name before it marks the store or follows a rebuild. If it has a higher floor, it is refused outright, unless the store has restarted
and nobody has vouched under that name. A mark wakes every node. A rebuild weighs the store's own layout, and leaves out those of nodes at other addresses.

A node that has really moved takes 3 s longer to mark a store.

`TestANodeOfACopyCondemnsNoStore` and `TestARebuildTakesTheNewestLayoutOfItsOwnCluster` show it.
