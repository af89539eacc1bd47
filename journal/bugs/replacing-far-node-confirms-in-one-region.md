# Replacing the far node confirmed writes in one region

Status: fixed.

The tester of the operator's tools started a new node in the second region, and removed the old one. For as long as the new node copied, all three members were at home.
Losing that region then lost hundreds of confirmed writes. The tester of admitted limits had also seen that draining the last far node ended the need for two regions without a word.

Neither a node that is leaving nor one that is still copying counted as a second region, so for a while the shard seemed to have none.

A leaving node now counts for as long as its group has, or is being given, another node outside the home region. So it keeps its seat until the successor serves.
An order that would leave a group in one region is refused, unless `cascade one-region allow` has been given.

Removing the nodes of a lost second region therefore takes that order first, or a new node there.

`TestAFarNodeCountsUntilItsSuccessorServes` and `TestOnlyAnOperatorGivesUpTheSecondRegion` show it.
