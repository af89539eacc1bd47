# After a long outage, `one-region forbid` left writes in one region

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** The far region was down for longer than `--replace-after` while one region was allowed. After its return and `forbid`, the far node erased its copies and fetched them again, and writes were confirmed in one region meanwhile. The loss of that region lost everything.

**Cause.** While one region was allowed, the planner let a dead far node out of its group. Nothing then recorded that the shards had had two regions.

**Fix.** A group's last far node stays until it has a successor or an operator removes it, whatever the policy. For the same reason, no shard leaves its second region for balance while one region is allowed.

**Cost.** Nodes that are added during such an outage may get no shards until it ends.

**Test.** `TestAllowingOneRegionForAnOutageEndsWithForbid` in `internal/placement`.
