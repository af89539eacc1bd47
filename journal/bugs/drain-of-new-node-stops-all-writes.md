# The drain of a new, empty node stopped every write

Status: fixed.

**Found by** the tester of the fixes to the planner.

**How it showed.** A cluster in one region was copying its first shards to a new group with a far node. When a near node of that group was drained, the groups were united, and every shard waited for the far node.

**Cause.** The [repair of the only group in two regions](remove-never-ends-after-gaining-region.md) counted a group that was only the target of moves.

**Fix.** It applies only to a group with a shard that cannot turn back. Otherwise the moves are called off.

**Cost.** None.

**Test.** `TestANewGroupThatLosesANodeStopsNoWrite` in `internal/placement`.
