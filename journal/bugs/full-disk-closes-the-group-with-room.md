# A full disk closed the group that had room

Status: fixed.

**Found by** the tester of the fixes to placement, waves and upgrades.

**How it showed.** Seven nodes were groups of four and three. Writes filled a disk of the four past the planner's mark. No shard left it. The group of three closed, and the full node went from four shards to eight.

**Cause.** The planner moved no shard that needs three disks to three hosts, and closed a group that this rule kept from getting one. It did not ask whether the others had room. No release had this bug.

**Fix.** If no group on four hosts has room, a full disk's shards go to one on three, and still need three disks there. That group gets the next spare node. It is closed only if another has room for all of its data.

**Cost.** Until then any one failure stops the moved shards' writes, and `cascade status` warns. They would have been no better off beside a full disk, with three working hosts of four.

**Test.** `TestAFullDiskIsRelievedByAGroupOnThreeHosts` in `internal/placement`.
