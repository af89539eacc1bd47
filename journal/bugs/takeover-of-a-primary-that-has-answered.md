# A member deposed a primary that had just answered it

Status: fixed.

**Found by** playing every story under 100 seeds. `TestASecondaryThatWasCutOffLeavesAStuckPrimarysShardToTheOther` failed on one.

**How it showed.** A secondary came back from a cut, and took the shard from a sound primary 150 ms into its term. Nothing was lost.

**Cause.** Its pings from the cut were unanswered, so it began a takeover, and asked for witnesses. The primary answered 10 ms later. But only a tick gave a takeover up, and the last witness answered just before the next one.

**A wrong guess.** The suspicion seemed to date from the earlier primary. Each new config clears it.

**Fix.** A member looks at its primary once more just before it sends the swap.

**Cost.** None.

**Test.** That story.
