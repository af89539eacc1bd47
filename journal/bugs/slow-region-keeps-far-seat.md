# A slow far secondary was replaced only by its slow neighbours

Status: fixed.

The tester of the core slowed every fsync in the far secondary's region by 300 ms. The primary passed the seat among that region's nodes for over two minutes, and writes took four times as long.
A third region was quick, and hardly farther.

Recruits are taken by distance, and the first ones had sat out their cooldown before the search had got through the region.

If a member is slow, and another node of its region was evicted for that in the last minute, that region's nodes now come last.

It costs a farther member until the planned one returns. The first replacement is still a neighbour, so such a fault slows writes for several seconds.

`TestASlowRegionLosesTheFarSeat` shows it.
