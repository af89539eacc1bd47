# A second cluster ran on when the old nodes returned under names that it had

Status: fixed.

The tester of recovery booted every machine without its data disk, and then gave two nodes their disks back. They were refused, while the empty cluster
went on answering nil. A node reported itself only if the second cluster did not list its name.

A start without disks now [founds nothing](k4-second-cluster.md). If an operator founds a cluster by mistake, the reporter's name no longer matters.

The cost is that two unwiped nodes with data halt a cluster that was founded on purpose on the same machines, until `cascade control abandon`.

`TestTwoDisplacedNodesHaltASecondCluster` shows it.
