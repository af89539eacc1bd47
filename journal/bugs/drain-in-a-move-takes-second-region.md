# A drain during a move left shards in one region

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** The far node of a new group was drained while shards were copied there. They settled in one region, whose loss then lost half of the keys.

**Cause.** A move asked only whether its target could commit, and never whether the shard had had two regions.

**Fix.** It is that of [the other moves](balancing-takes-second-region.md).

**Cost.** None.

**Test.** `TestAFarNodeThatIsDrainedDuringAMoveWaitsForItsSuccessor` in `internal/placement`.
