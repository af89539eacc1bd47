# A shard that has moved from four hosts to three cannot spare one

Status: open.

**Found by** the comparison of the manual with its earlier promises. It is the cost of [keeping a shard's need for three disks](../hosts-that-count.md). Release `c8817e44` promised that a shard with only three hosts goes on with two.

**How it shows.** At feature level 4, a shard has to leave a broken group or [a nearly full disk](full-disk-closes-the-group-with-room.md), and only a group on three hosts can take it. Any one failure or restart there then stops its writes. `cascade status` warns, and [`cascade waves` waits](wave-stops-a-shard-that-needs-three-of-three.md).

**Why it stays.** With one of three hosts down, a write is either refused or confirmed on two disks. The second would let the planner lower a shard's safety with no word from an operator, which [has been a bug](given-up-node-ends-three-disks.md). The wait loses nothing, so it was chosen. The group gets the next spare node.

**Test.** `TestAShardThatHasMovedToThreeHostsCanSpareOne` is expected to fail. `TestAFullDiskIsRelievedByAGroupOnThreeHosts` requires that one more host ends it.
