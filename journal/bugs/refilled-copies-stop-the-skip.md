# Copies that were refilled kept `recover` from skipping generations

Status: fixed.

**Found by** the second tester of the erasing fixes.

**How it showed.** Two members lost their disks with the control store, and filled up from a follower that had missed generation 8. The accepted loss started generation 1, so positions went back.

**Cause.** The rule that skips generations counted only empty copies as showing nothing. The rule that finds a complete log had since learned better.

**Fix.** Both now ask whether the copy is intact.

**Cost.** More accepted losses skip generations, of which a shard has 511.

**Test.** `TestALossSkipsTheGenerationsThatNobodyShows`.
