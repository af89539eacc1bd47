# Which hosts count

## Problem

[Rule S12](never-two-disks.md) counted a shard's hosts and regions from the nodes of its group, less the paced newcomers. The planner changes both by itself, so the count moved for reasons that had nothing to do with disks.
It rose on [a hurried replacement](bugs/replacement-stops-three-hosts.md), [a hurried far node](bugs/outage-makes-empty-far-node-count.md) and [a union](bugs/uniting-groups-stops-writes.md), which stopped writes for a whole copy.
It fell when [a dead fourth node was given up](bugs/given-up-node-ends-three-disks.md). The simulator saw none of it, since its check repeated the product's definition.

## Options

| Option | Verdict |
|---|---|
| Keep the mark of a newcomer until it serves | A pause would halt a copy that writes need, the tree would pace it, and a rebuild would take more empty copies for intact. It cannot describe a union, in which a node has half of the shards. Not built. |
| List, for each shard, the keepers that have yet to serve it | Needed, and not enough. A dead host and its finished replacement make four, so the next restart would stop writes, and dropping the dead one would lower the need again. |
| Store the need itself for every shard | Every layout grows, and the rise of the level rewrites all 4,096 homes. An operator's removal must still know which of the remaining nodes are empty. Not built. |
| That list, and the need only where it differs from the count | Chosen. A layout at rest has neither. One function compares each change with the layout before it, so a new kind of step cannot forget the rule. |

The need for three disks rises only when four hosts serve the shard at once and its sync set is full. That is what tells a fourth node from a replacement.
While a shard switches between two groups of three it has six hosts, and needs three disks for just that time.

Holding the need is safe, but three disks on three hosts stop at every restart. So the planner also avoids that state, as it avoids losing a second region.

## What failed on the way

- **Refusing moves to groups on three hosts left them starved.** With 4,000 random sets of orders, one cluster rested with 1, 3, 3, 3 and 3 shards, and another could not gather a home. Such a group now takes a spare node, or closes.
- **A laggard in a new group of four** is still drained. The move is then called off, since the group has three hosts.
- **Ranking a hurried node with the newcomers** put the only far recruit behind near ones, with which nothing could commit. Paced far nodes had the same flaw: 45 of 30,000 histories never recovered in the model.
- **Holding the need when nodes change hosts** made [a renamed machine](bugs/renamed-host-needs-three-disks-for-good.md) a lost fourth host. A node with `--host` tells no boot id, and on Kubernetes the scheduler sets that flag, so a new name cannot be told from a move. The need now follows the hosts that the nodes tell.
- **Refusing every move to three hosts** left [a full disk](bugs/full-disk-closes-the-group-with-room.md) with no relief, and closed the group that had room.
- **Shards with the same members can now differ** in whether they need a second region, which their cohort had worked out once for all.

## Check

`TestNoStepOfThePlannerStopsOrWeakensWrites` keeps its own record of which disks hold data, through joins, deaths, drains, removals, pauses and slow copies. At level 3, where the old rules hold, 84 of its 400 histories fail.
`-placement.histories` runs more.

## Price

A cluster with `--followers 0` that grows one node at a time has groups of four, and so fewer groups, unless an operator orders groups of three. All of this waits for level 4, since an older planner would drop the new fields.
