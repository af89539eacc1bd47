# A loss of power during a join needed an accepted loss

Status: fixed.

**Found by** the tester of the protocol's fixes, on real processes. The simulator had found it first, under seed 1083751953 of `TestForgetting`, and its operator was wrongly taught to accept the loss. That step is gone again.

**How it showed.** Of five nodes under writes, the control member and a secondary lost power, and the rest 0.4 s later. All came back intact, and 1 to 3 of 8 shards waited for `cascade recover --members-stopped --accept-loss`.

**Cause.** A joiner had synced the last entry before any member had. The fix for [a rollback past a silent member](rollback-past-a-silent-member.md) stopped a recovery at any follower with a longer log.

| Option | Verdict |
|---|---|
| Ignore that log again | It loses a confirmed write after a rollback, under 6 seeds of 100. |
| Stop only if an intent names the follower | The primary declares its swap before the store answers, so the intent is there in both cases. |
| Commit only once a joiner has saved its epoch | It adds a round trip and an fsync to every eviction. |
| Fetch the entries | Chosen. Keeping them is right whether or not they were confirmed. |

**Fix.** A restarted member asks that follower for the rest of its log, syncs it, and then recovers as usual. It takes only entries that raise its log's rank, of no later epoch than its config's. Both messages are appends with no epoch, which the last release rejects as outdated, so no new wire version is needed.

**Cost.** One more exchange in such a recovery. Writes resumed within 0.9 s in four trials of the tester's script. The shard still waits if that follower runs the last release, until it is upgraded, or if the two logs part more than one append before the follower's outranks the member's.

**Tests.** `TestS10ALossOfPowerDuringAJoinNeedsNoOperator`, and `TestS10ARecoveryHeedsAJoinersLongerLog` for the rollback.
