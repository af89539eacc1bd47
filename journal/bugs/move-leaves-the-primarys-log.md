# A move drops the past that only the primary or another region holds

Status: open.

**Found by** the review of [the fix for a short log](move-takes-short-log.md), of which it is what is left.

**How it shows.** Both secondaries were lately rebuilt from snapshots, and the shard then moves. A `Watch` that is far behind gets `TRIMMED`, although the old primary had its position until the move.

**Cause.** A new copy asks only its donor and its region's secondaries for their logs.

**What is left.** Asking the primary would put that reading on the node which confirms writes, and asking other regions on the long links. Neither was built.

**Test.** `TestWatchResumesAfterAMoveIfOnlyThePrimaryHadTheLog` is expected to fail.
