# Placement: deal nodes into groups, one sync set a group

## Problem

Messages, not bytes, decide the cost, so shards must share nodes and trees. The planner has to cut any
fleet into such groups, spread over regions and hosts, and choose the members and the top of each tree.

## Choices

These follow from reasoning. The only alternative that was built is [scattering](#grouped-or-scattered).

| Question | Chosen | Rejected, and why |
|---|---|---|
| Forming groups | Sort by region and host, and deal like cards. Shares of a region or host then differ by one at most. | A search with a cost function: slower, harder to explain, and no better on those two counts. |
| Sync sets a group | One by default, so one fsync and one stream of frames serve all the group's shards. `--sync-sets` gives more. | Several by default: it spreads the primary's work, but divides every batch. The price of one is that a primary's death stops all of the group's shards at once. |
| A region with one host | The primary goes to the next region in turn that has two. Failing that, both secondaries go to the nearest regions. | Refusing the fleet: small tests have one node a region. |
| Too few hosts for some group | Fewer, larger groups. Under three hosts in all is an error. | Members that share a host: one power loss would take two of them. |
| A new node | Last among its group's followers, in the group with the fewest nodes in its region. | Planning again: it would move copies for every arrival. |

Seats in sync sets and region heads are counted for each host across groups. Without that, dealing
gives every group the same first host, which would lead them all.

## Measured

`go test ./internal/placement -run Plan -bench 'Plan$'`, on a shared 32-vCPU VM: a plan for 3,000 nodes
on 300 hosts in six regions, with 4,096 shards, takes 12 ms. In it every group has 10 or 11 nodes in each
region, no two on one host, and no host has more than three seats and heads together.

## Grouped or scattered

Commit 213d002 gives every shard 63 nodes of its own, drawn at random with the same number in each region. The first rows come from
the simulator, which runs the production protocol: `go test ./internal/lab/sim -run - -bench 'Fleet|Scattered|Balance' -benchtime 1x`, one
seed, six regions, 49 writes/s a shard. The scattered fleet of 3,000 was not simulated, since 630 nodes took five minutes.

| 630 nodes, 860 shards | Grouped | Scattered |
|---|---|---|
| Frames that a node sends a second, idle | 23 | 1,911 |
| The same under load | 369 | 6,197 |
| Peers of a node | 4.1 | 147 |
| Shards that stop when the busiest primary dies | 86 | 6 |
| Until they all take writes from us-east | 160 ms | 510 ms |

The last row mostly reflects where those primaries were. The rest are counted from the layouts of 3,000 nodes and 4,096 shards.

| | Grouped | Scattered |
|---|---|---|
| Reads of the busiest node over the mean, with even shards | 1.01 | 1.37 |
| With one Zipf 0.99 over 4.7 million users | 3.6 | 5.0 |
| With 5% of the reads on one shard | 3.3 | 3.5 |
| 5% of the nodes are down: shards without their primary, on average | 204 | 205 |
| Shards without any member, on average | 0.48 | 0.49 |
| The chance that any shard has none, in 2,000 draws | 0.5% | 39% |

Groups stay. They send a seventeenth of the frames, and [frames are the cost](packets.md). I had expected scattering to balance skew better. It does
not, because a hot shard's reads fall on its 63 holders either way, and a random draw is itself uneven. A draw that evened out the
number of copies would bring its first row to about 1.0. The price of groups is that a failure comes whole: 86 shards at once, and rarely.

[Moving shards](moving-shards.md) covers what happens after the first plan, and [Homes](homes.md) how primaries are kept near their users.
