# A far node that died without a copy later stopped every write

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A cluster in one region got a far node, which died while it built its first copies. After a near node had been down for 12 s, no shard took writes again.

**Cause.** A newcomer stopped being one as soon as its group answered on under three hosts, even if it was silent. As an ordinary far holder it made the shards need two regions.

**Fix.** Only a newcomer that answers is hurried. A group's first far node is not hurried at all while two members can commit.

**Cost.** In that last case the third disk comes at the planner's rate.

**Test.** `TestAFarNodeWithoutCopiesStopsNoWrite` and `TestASilentNewcomerStaysOne` in `internal/placement`.
