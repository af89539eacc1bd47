# A quick read missed `CS.BATCH` and `CS.DELTAG`

Status: fixed.

The manual admitted it. These commands have no first key, so any node took them, and the owner's session lacked their positions.

Reads on the cluster port are now linearizable. A replica read now costs a round to the primary. A cluster client's pipeline still has no order across shards: the library
splits it among connections, and no node sees the whole.

`TestAClusterClientsReadsAreLinearizableUnlessTheyNameAPosition` shows it.
