# The old binary was refused while `status` said that the level was held back

Status: fixed, but for [a failure during the rise](half-risen-level-closes-the-way-back.md).

The tester of upgrades killed a node after its upgrade, and then upgraded the last one. `status` showed the old level, but a node that went back to the old binary exited.

The level rises in two steps, and the first closes the way back. The planner took it on the nodes' registrations, which outlast a dead node. Only the second step waited for that node, and `status` showed only the second.

The planner now asks every node just before the first step, and takes it only if each answers, supports the level and is not shutting down. The scout's last answers would not do, since they are up to 30 s old at 3,000 nodes.
A node can still die in the second between the steps. `status` and the dashboard then say that the rise has begun, and that the older release is refused.

**Cost.** One more question to each node in an upgrade, for which the planner's round waits. It is not asked while the scout knows a node to be silent.

`TestAReleaseStillStartsWhileAnUpgradedNodeIsDown` shows it with the programs of `c8817e44` and `3b92399`, and `TestTheFeatureLevelSaysWhetherTheWayBackIsOpen` shows the text.
