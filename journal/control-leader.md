# Where the control store's leader is

**Problem.** On separate machines in six regions, a paused secondary and a dead primary each stopped writes for 2.7 s. The logs showed two swaps of about 0.5 s in each.
Nothing placed the store's leader: Raft elects whichever member's timer fires first.

A swap goes from the node's nearest member to the leader, and on to a majority. It does so twice, once for the roll call (S10) and once for the commit.
These times are computed from `deploy/regions.json`, for a primary in us-east and a member in each of the first five regions. They are not measured.

| Leader | To a majority, ms | One swap, ms | If us-east is cut off |
|---|---|---|---|
| us-east | 70 | 140 | An election of 1 to 2 s comes first |
| eu-west | 70 | 280 | No election |
| eu-central | 90 | 360 | No election |
| us-west | 125 | 374 | No election |
| ap-southeast | 170 | 770 | No election |

The mean is 385 ms, which fits the logs.

**Decision.** Each member estimates what failovers would wait if it led, on average over the shards' planned primaries. It counts one election for a primary in its own region.
A member that is better than the leader by a fifth and by 30 ms, three times in a row, asks Raft for the lead. With one group that chooses eu-west above.
With primaries in every region, all members pay the same share of an election, and the most central one wins.

| Option | Why not |
|---|---|
| The leader in the primaries' region | It saves 140 ms in each swap, and costs 1 to 2 s when that region is lost. |
| A `--region` flag on the members, and the layout's table | A default that needs a flag is wrong without it, and the table is optional. |
| Time a gRPC call | A busy member would seem far. A TCP connect needs only the far kernel, and the shortest time for each address is kept, since the near process may be busy too. |
| Keep the estimates in the store | Each would be a write. A header on the roll call's empty transaction costs nothing, and a member of an earlier release gives none, so it keeps its lead. |

**Price.** Every 3 s each member opens and closes a connection to the other members, and to two primaries in each region. A change of leader restarts the planner, and a swap that meets it is repeated.
A cluster in one region makes no estimate, but its lead too [leaves a slow member](bugs/one-slow-control-leader.md). An etcd of your own is not steered.

**Left.** The gain is yet to be measured on separate machines. The roll call is now [made ahead of need](one-swap.md#the-roll-call), which halves the times above.
