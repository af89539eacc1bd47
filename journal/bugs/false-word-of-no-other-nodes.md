# A rebuild believes a false `--no-other-nodes`

Status: a limit that [no store survives](../../docs/guarantees.md#what-no-store-survives).

An earlier accepted loss has promoted a node that none of the others has heard of. If it is down during a rebuild, and the operator says that there were no other nodes, its writes are dropped. [No rule can tell](holder-that-no-roster-names.md), since the nodes that answer have the same disks either way.

A second reader checked this against `unlisted` in the rebuild, and found no gap. The question is left out only if a member of the latest config has run on, and a machine that was away now draws a new boot first.

`TestARebuildDoubtsAFalseWordThatThereWereNoOtherNodes` is expected to fail.
