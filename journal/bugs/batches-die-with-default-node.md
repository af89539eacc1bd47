# One follower's death stopped every `CS.BATCH` of a redis-py cluster client

Status: fixed.

**Found by** the tester of [the first fix for a batch's order](cluster-batch-leaves-its-pipeline.md), which caused it.

**How it showed.** A worker sent only batches. After its default node was killed, all 567 of them failed in 30 s.

**Cause.** `COMMAND` said that a batch's key moves, so redis-py asked its default node for the key of each. It does not renew its map when that question fails.

**Fix.** `COMMAND` gives the key a fixed place, and the question is gone.

**Cost.** A batch that begins with its `ID` is ordered with the rest of a cluster pipeline [only for some libraries](cluster-batch-leaves-its-pipeline.md).

**Test.** The line `COMMAND INFO cs.batch` in `TestScripts` of `internal/server/resp`.
