# A failover on starved machines began later than the manual allows

Status: fixed.

**Found by** a sweep of the simulator's stories.

**How it showed.** With every node starved, a paused primary stopped writes for 4.05 s under seed 33 of `TestAStarvedMachineStillRepairsAStall`, whose limit is 4 s.
The secondaries first suspected it after 2.4 s. The manual allows 600 ms, the round trip and 1.5 s of slack.

**Cause.** Late answers earn a node slack, and the same answers count as jitter. The two were added, which gave up to 1.9 s.

**Fix.** Jitter counts only until the two reach 1.5 s. A busy member's longer wait takes its place too. Shorter waits are as they were.
Saving the intent during that longer wait was tried first. It only moved the failure to another seed.

**Cost.** Nodes whose answers are often over 0.3 s late get up to 0.4 s less.

**Test.** `TestJitterAndSlackTogetherKeepToTheBoundOfSlack` in `internal/protocol/peer`. The story's longest gap in 500 seeds is now 3.85 s, and its median fell from 3.4 to 3.1 s.
