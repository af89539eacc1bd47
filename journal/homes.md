# Homes: fixed runs of slots, and tags that hash there

## Problem

A tag's shard is a hash, so most users wrote across the world. On 24 machines in six regions the median write took 94 ms from us-east, 164 from eu-west and 309
from ap-southeast. A write must reach a second region (S12), so the least possible is the round trip to the nearest one, which is 24 to 70 ms.

## How a key finds its region

| Option | Verdict |
|---|---|
| A region's name in the key overrides the hash | One slot would lie in six shards, which breaks cluster clients' maps. |
| A directory of users, as in Akkio | Every read needs a lookup. A move crosses shards, whose positions cannot be compared, which breaks R3, W2 and feeds. |
| Slots from a hash of the region's name | It needs no table, but two regions' slots would overlap. |
| A table of homes, and a suffix that lands in one (chosen) | Hashing, routing, tokens and rows stay as they are. |

The first sketch used a counter as the suffix. But CRC-16 is linear, so every id of one length tries the same offsets. The digits 0 to 3 fall about a quarter of the slots
apart, and so a home of over a quarter fills unevenly. Six digits of a SHA-256 are independent draws, and fill each eighth of a home to within 5%. A tag takes 2.4 µs with six homes.
A node answered 74,000 pipelined `CS.TAG` a second and a gateway 66,000, against 174,000 and 192,000 `PING`, on two busy cores.

## A tag never changes

So a home's slots never change, and three things follow.

- **A later region needs free slots.** Taking them from another home would leave those users far from their primaries for good. A quarter of the shards stay free. The planner balances by weight,
  so light shards cost little. They lie between the homes, where they also keep two homes out of one shard after a restore into another size. The price is that a later home is about a third the size of the first.
- **The table is in slots, and a backup carries it.** Homes are cut along shards, or a small cluster would have users away from the start. So two clusters of different sizes have different tables.
- **A restore replaces the empty cluster's table.** Refusing would keep the table append-only, and every cache right. But an operator starts the new cluster with the old flags, and would meet that refusal in a disaster.
  So a router trusts its table for two seconds, and the restore waits that out under its locks. It goes through a node, since `restore` has no access to the control store.

## Several sync sets, or smaller groups

`go test ./internal/lab/sim -run - -bench Homes -benchtime 1x` simulates 63 nodes, 86 shards and 4,200 writes/s, with one seed.

| Shape | Frames a node sends a second | Median from us-east, eu-west, ap-southeast |
|---|---|---|
| No homes | 410 | 65, 135, 280 ms |
| One group with six sync sets | 2,129 | 65.3, 26.9, 73.3 ms |
| The same, with secondaries that share nodes | 2,126 | The same |
| Two groups with three each | 1,208 | The same |
| Three groups with two each | 867 | The same |
| Six groups with one each | 496 | 65.5, 26.9, 73.3 ms |

Every shape is about 3 ms above the nearest round trip. Frames follow the number of streams and not of members, so sharing nodes gained nothing ("placement: let secondaries share nodes", reverted).
Smaller groups win. The planner still does not shrink them by itself, since the number of copies is the operator's choice.

On real processes, with 12 nodes on two cores of a busy machine, folders in memory, a crowd of six and 60 writes/s, in alternating runs:

| | No homes | Homes |
|---|---|---|
| Median of all writes | 166, 157, 158 ms | 80, 70, 71 ms |
| Beyond the round trips, from the primary's region | 11.1, 8.9, 5.5 ms | 16.2, 5.7, 7.0 ms |
| Server cores | 0.72, 0.70, 0.73 | 1.12, 1.13, 1.15 |

That misses the aim of 5 ms beyond the trip. Writers beside the primary miss it without homes too, so the rest is in the write's own path and the machine's load. On the shared disk it was 20 ms.

## The planner

Seats and groups are two separate steps. Each group first gets a sync set for every home that it holds, which copies nothing and gives the whole gain in latency. Moves then gather the shards, which only saves frames.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which group leads which home | Lay the homes end to end by weight, and cut equal portions. 47 groups need 52 sync sets. | Only whole groups: with 11 groups and six homes, one carries 1.8 times the mean. Swaps that raise purity: they stick when three groups hold halves. |
| Staying put | The layout stores each group's homes, and the weights until one is off by a quarter. | Deriving both in each round: noise would move a cut, and shards with it. |
| When primaries go | At once. The layout marks the shard until it has arrived. | The usual minute of calm, which is for nodes that have failed. |

A round of the planner for 3,000 nodes takes 82 ms with homes, and 66 without. The first rule let a group keep a home while any node of that region was drained. The property test found a group that thus kept a home
for good with no node there. Now a group loses a home only if another has a node there, so a whole region's drain still moves nothing.
It also found [a cycle](bugs/homes-trade-sync-sets.md), but only once in about 30,000 cases.

## The price

Homed groups make reads local too. If users read only their own region's data, one group in six serves all of a region's reads, and its other nodes there idle. The bench's readers read everyone, so it does not show that.
Groups with more of their nodes at home would mend it, and are not built.
