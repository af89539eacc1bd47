# A wave took the only host of a second region

Status: fixed.

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** Four hosts were in one region and one in another. `status` said "Healthy", and `waves` gave out the far host. Writes stopped for its whole reboot, 15.4 s.

**Cause.** `waves` checked only the half of rule S12 that counts disks. `status` checked where the members were, and not whether the far one had a successor.

**Fix.** `waves` refuses a wave that would leave a shard's sound copies in one region while it needs two. `status` and `cascade_other_problems` warn of a shard that needs two regions, one of which is a single host.
That warning follows the layout, since a node that is down has its own.

**Cost.** Such a cluster is never called healthy. It restarts by waves only once it has another far host, or while one region is allowed.

**Test.** `TestNoWaveTakesTheSecondRegionThatAShardNeeds` and `TestStatusWarnsOfARegionWhoseOnlyHostWritesNeed`. `TestEverySmallFleetWithAReserveRestartsWhole` shows that other fleets are not refused.
