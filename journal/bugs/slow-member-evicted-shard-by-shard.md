# A slow member was evicted from a few shards at a time

Status: fixed.

**Found by** the scenario `slow-secondary`, in a run of CI.

**How it showed.** A secondary whose fsyncs took 200 ms left one shard after 1.2 s, another 1.1 s later, and the last two after 3.3 s. The shards ended with different members.

**Cause.** A node measures each member once for all its shards, and the first eviction cleared that measure. Every shard whose swap was not yet stored took the member for sound, dropped its recruit, and began to count again.

**Fix.** The measure is cleared only when no shard has the node as a member any more.

**Cost.** None.

**Test.** `TestAMemberThatOneShardHasEvictedIsStillSlowForTheOthers` in `internal/lab/sim`.
