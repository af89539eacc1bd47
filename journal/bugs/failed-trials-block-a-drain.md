# Followers that failed trials held up a drain

Status: fixed.

**Found by** the tester of the fixes to sync sets. The [fix for two slow disks](two-very-slow-disks.md) caused it.

**How it showed.** With one quick disk among slow ones, the drain of a secondary had not ended after two minutes.

**Cause.** A failed trial began the cooldown that keeps a node out of sync sets, and the next trial came as soon as that ended.

**Fix.** Failed trials have a cooldown of their own. It bars further trials, and makes the node a later choice for a recruit.

**Cost.** None.

**Test.** `TestAFollowerThatFailedATrialStillTakesASeatThatIsGivenUp` in `internal/lab/sim`.
