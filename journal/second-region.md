# Who may take a shard's second region

Only an operator may, by `drain`, `remove` or `one-region allow`. The layout does not record that a shard has had two regions. That follows from the nodes of its group,
so every step of the planner that changes a shard's group, or a group's last far node, has to keep it.

## The rule

- A shard goes from a group in two regions only to another such group, whatever the reason for the move. A move whose target loses its far node is called off.
- A group's last far node stays until it has a successor, also if it is dead and one region is allowed.
- The only group in two regions never closes. If it lacks hosts, a group in one region gives up its nodes.
- A far node counts once it has its copies. Until then it makes no shard wait.

A shard that began in one region has two from the moment that it [switches](bugs/switch-turns-back-to-one-region.md) to such a group.

## What failed

- The first guard covered only closing groups. Moves for balance and for room [went round it](bugs/balancing-takes-second-region.md).
- The next asked whether a group needed two regions just then. That is false for all of them while one region is allowed, so [`forbid` restored nothing](bugs/forbid-does-not-restore-two-regions.md).
  An exception for closing groups was meant to keep drains from hanging, and [lost the region again](bugs/closing-under-allow-drops-second-region.md).
- Uniting groups mends any shape at once, but makes the shards of one region wait for the far node. It [stopped a healthy cluster](bugs/drain-of-new-node-stops-all-writes.md), and is now the last resort.

A flag for each shard in the layout would be plainer. It was not added, since nodes and commands of both releases drop the fields that they do not know.

The planner's property tests drew fleets with even regions, and so found none of this. The tester of the operator's tools drew lopsided ones.
