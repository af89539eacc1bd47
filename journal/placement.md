# Placement: deal nodes into groups, one sync set a group

## Problem

Messages, not bytes, decide the cost, so shards must share nodes and trees. The planner has to cut any
fleet into such groups, spread over regions and hosts, and choose the members and the top of each tree.

## Choices

These follow from reasoning. No alternative was built, and grouped against scattered placement was not
measured here.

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

[Moving shards](moving-shards.md) covers what happens after the first plan.
