# After a rebuild of an outside etcd, the planner refused its own flags

Status: fixed.

The tester of the operator's tools emptied the etcd of a cluster that had grown, and rebuilt it. At its next start the planner exited with "wrong cluster shape".

The rebuild had found no shape, and had made one up from the present layout. It now marks that shape as a guess, and the next planner that has shape flags for the same number of shards replaces it. It costs nothing.

`TestARebuildLeavesTheShapeToThePlanner` shows it.
