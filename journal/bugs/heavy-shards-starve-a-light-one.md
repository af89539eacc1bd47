# Long writes on five shards shut out their primary's other shards

Status: fixed before any release.

**Found by** the tester of the fixes to budgets.

**How it showed.** Beside repeated `SINTERSTORE`s on five shards, a sixth confirmed no `SET` for 15 s.

**Cause.** [Turns for heavy writes](heavy-writes-starve-other-shards.md) went in the order in which the shards had begun to wait, and a shard kept its place while it had any write waiting.

**Fix.** A shard that has had a turn goes to the end of the line.

**Test.** `TestManyShardsWithHeavyWritesLeaveALightOneItsTurn`.
