# One dead follower kept `Changes` from yielding anything

Status: fixed.

**Found by** the tester of the Go client.

**How it showed.** With one follower of shard 0 dead and that shard's log trimmed, `Changes` yielded nothing for all of its context's 40 s.

**Cause.** Its check of the token read shard 0's log from the start. The router looks for a trimmed position at every copy, and waited for the dead one.

**Fix.** The check has a timeout of a second, since a refusal comes at once. `Changes` follows the shards beside it.

**Test.** `TestChangesGoOnWhileShardZeroIsDown`.

**Cost.** None.
