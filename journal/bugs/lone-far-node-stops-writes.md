# In three regions, the death of one node stopped a group's writes

Status: fixed.

A cluster with `--followers 0` had eight nodes in three regions (3, 3 and 2), and got a ninth in the first. The planner formed a third group, with two nodes in one region
and one in another, and `status` said "Healthy". When that one node was killed, two of eight shards took no writes and served no reads for the 33 s that the test waited, in two runs of two.
A shard commits only in two regions (S12), and nothing replaced the node before `--replace-after`.

The planner asked only whether a group could commit today. It now also asks whether it could after the loss of any one machine, and calls a group that could not **frail**.
It counts hosts, since several nodes of a group may share one. While the cluster as a whole has two machines in each of two regions, or three regions:

- the first plan has fewer groups rather than a frail one, and no frail group is formed later;
- a new node goes to a frail group that it mends, and a group that can spare a far machine gives one;
- a frail group that is left is closed, once no node is silent and nothing else moves. A drained or dead far node still counts, so maintenance moves no shard.

| Option | Why not |
|---|---|
| Name such a group in `status` | The writes would still stop. |
| Transfer a far node as soon as the lone one is silent | It must first copy all of the group's shards, which takes far over 10 s. |

The price is capacity. Six nodes in two regions with `--followers 0` now make one group of six, where they made two of three, so each node holds twice the data.
Two nodes of a group in each of two regions, or three regions, are enough to avoid that.

Two tests had built their clusters from frail groups. `TestANewNodeJoinsTheGroupThatNeedsIt` and `TestAGroupPassesOnAFarNodeThatItCanSpare` now start with more far nodes, and lose them all. `TestAClosingGroupGetsTheNewNodesThatItNeedsAndOpensAgain` keeps what the first had shown of a group that has begun to close.
`TestANewGroupWaitsForASecondFarNode` and `TestAnyGrowthEndsWithNoGroupOnOneFarMachine` show the fix.
