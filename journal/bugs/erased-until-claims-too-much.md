# `cascade_erased_until_seconds` vouched for data that was still there

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A follower that was cut off kept a deleted value, and its metric went 20 s past the deletion. So did those of a removed node, and of a donor with a held log or an open snapshot. The advised alert could not fire.

**Cause.** The metric was the start of the last purge but one, whatever that purge could reach.

**Fix.** It is also no later than the oldest proof among the copies at the last purge, the oldest entry that a purge left in the log, and the files of any snapshot that is being given or taken.
While a copy has had no proof since the node's start, the metric stands still. So a purge that is due at a start waits up to 10 s for those.

**Cost.** Each turn of the log reads one entry of each shard. The metric also stands still during a long copy of a shard that takes no writes.

**Tests.** `TestANodeClaimsNoErasurePastItsLastProof`, `TestANodeClaimsNoErasureOfAHeldEntry` and `TestANodeClaimsNoErasureOfTheFilesThatASnapshotKeeps`.
