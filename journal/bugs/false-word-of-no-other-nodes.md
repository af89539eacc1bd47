# A rebuild believes a false `--no-other-nodes`

Status: open, and [beyond the fault model](../../docs/guarantees.md#what-goes-undetected).

An earlier accepted loss has promoted a node that none of the others has heard of. If it is down during a rebuild, and the operator says that there were no other nodes, its writes are dropped. [No rule can tell](holder-that-no-roster-names.md), since the nodes that answer have the same disks either way.

`TestARebuildDoubtsAFalseWordThatThereWereNoOtherNodes` is expected to fail.
