# A new far node joined the wrong group, and was never passed on

Status: fixed.

The tester of the operator's tools replaced the far node of the second of two groups. The new node joined the first, and the shards stayed down.

The dead node counted for its region, and a group with nodes enough never took another's.

A group that has lost its second region now gets the new node, or one that another group can spare, which copies its shards anew. A healthy far node that is being removed keeps its seat until then.

`TestANewNodeJoinsTheGroupThatNeedsIt` and `TestAGroupPassesOnAFarNodeThatItCanSpare` show it.
