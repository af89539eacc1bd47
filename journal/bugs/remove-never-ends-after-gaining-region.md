# A removal from the only group in two regions never ended

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A cluster that began in one region had one group with a far node. The removal of a near node of that group was accepted and never carried out. If the node was dead, its shards stayed on two disks beside three healthy hosts.

**Cause.** The group closed for lack of hosts, and its shards could not go to a group in one region. No other group had a node to spare.

**Fix.** If no sound group has two regions, the lame one stays open, and a group in one region closes and gives up its nodes. If no open group could take that one's shards, the two are united.

**Cost.** After a union, the shards that were in one region are copied to the far node at full speed. They [go on taking writes](uniting-groups-stops-writes.md) meanwhile.

**Test.** `TestTheOnlyGroupInTwoRegionsGetsTheNodesThatItLacks` in `internal/placement`.
