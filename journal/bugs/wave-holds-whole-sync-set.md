# A wave could stop every member of a sync set

Status: fixed.

**Found by** the tester of upgrades.

**How it showed.** Six nodes had two sync sets, one in each region, and the link between the regions was cut. Every shard took writes. `cascade waves --next` printed all six hosts as safe to restart together.

**Cause.** A node with any copy that did not serve counted as absent, and an absent node had no claim on any quota, as if stopping it cost nothing. It was still a member for its other shards.

**Fix.** Every node that runs claims its quotas. One with a stale copy also counts as away for the other hosts of its group.

**Cost.** While over a quarter of a group has a stale copy, the command waits, and names those nodes.

**Test.** `TestNodesWithOneStaleCopyDoNotStopTogether` in `internal/admin/waves`.
