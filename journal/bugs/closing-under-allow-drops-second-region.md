# While one region was allowed, a closing group lost its second region for good

Status: fixed.

**Found by** the tester of the fixes to the planner.

**How it showed.** With the far region down and one region allowed, a near node was drained or died. Its group closed, and the shards went to a group in one region. After `forbid`, the loss of that region lost everything. In another run the only group in two regions was the one that closed for more followers, and after `forbid` it stayed closing for ever.

**Cause.** The planner judged a group by whether it needed two regions just then, and the [first fix](forbid-does-not-restore-two-regions.md) had excepted closing groups.

**Fix.** Every choice of a target, or of a group to close, asks whether the group has two regions, whatever the policy. The only such group is reopened, and gets the nodes that it lacks.

**Cost.** None beyond that of the first fix.

**Test.** `TestAGroupThatLosesANearNodeWhileOneRegionIsAllowedKeepsItsFarOne` and `TestTheOnlyGroupInTwoRegionsIsNotTheOneThatCloses` in `internal/placement`.
