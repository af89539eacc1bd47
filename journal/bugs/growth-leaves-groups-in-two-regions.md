# Even growth left groups without a third region

Status: fixed.

The tester of the operator's tools grew a cluster region by region, to five nodes in each of three. Two groups lay in two regions, and the loss of one stopped their shards.

A group formed as soon as it had two regions. Two full groups of three can never trade nodes, since neither can do without one.

A group now forms only if no more groups than before lack a region in which another has two nodes. A group in under three regions takes such a node where it can be spared. That costs later groups and some copying. Groups of three that an earlier release formed are mended only as nodes are added.

`TestEvenGrowthGivesEveryGroupThreeRegions` shows it.
