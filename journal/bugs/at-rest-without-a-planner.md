# `rebalance` says "At rest" while no planner runs

Status: open.

**Found by** the tester of the control members and the limits.

**How it shows.** With an etcd of your own and the planner's process down, new nodes stay unused. `rebalance` exits with 0, and `status` says Healthy.

**Cause.** The command takes 3 s of an unchanged layout for the planner's last word, and nothing in the store shows that a planner has seen an order or a node.

**What is left.** The planner should record what it has considered, and the command should wait for that.

**Test.** `TestNewNodesWithoutAPlannerAreNoRest` is expected to fail.
