# Two nodes without data halted a live cluster

Status: fixed.

The tester of recovery removed two nodes from a cluster, replaced that cluster, and added the two to the new one without wiping them. Every node of the new
cluster exited. Any folder with a saved layout counted as a reporter, reports never lapsed, and a rebuild of the store forgot `control abandon`.

A node now reports only if its own layout gives it shards. The reporters must be on two hosts, and one that has since joined the new cluster no longer counts.
`control abandon` works before any node has reported, and a rebuild of the store implies it.

It costs nothing. `TestTwoDisplacedNodesHaltASecondCluster` shows it.
