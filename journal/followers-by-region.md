# Followers by region

## The problem

Regions differ in their readers, and a group had one number of followers. The planner already dealt each region's nodes out evenly, but it counted groups from the total. So nodes that were added for one region formed new groups, which took nodes from the other regions and moved shards.

## Options

| Option | Verdict |
|---|---|
| Bound only the regions that are named | Spare nodes there would still form groups, and thin the others. |
| **Give every region a number at the first order** | Chosen. Those that are not named keep their mean, rounded down. |
| Refuse an order for which the nodes are lacking, as for one number | The nodes would have to come first, and would form groups meanwhile. The order stands instead, and `status` says how many to start. |
| Close groups until the rest have their followers | Doubling one region would move half of all shards. Groups stay for as long as any one region has the followers for them. |
| Numbers for single groups | Not built. The planner evens out the groups' load by moving shards. |

A model found that lowering a number before the nodes are removed can form a group, since every region is then above its rounded number. That is also what one lower number does, so the manual gives the order of the two steps.

## Weights

A shard's load was the sum of its reads in all regions. With unequal regions that hides the one that is full: two shards with 6,000 reads a second each cost their busiest followers 2,000 and 5,000.
The load is now what a follower of the group's busiest region serves of the shard, scaled to the mean size of a group, plus its writes.
