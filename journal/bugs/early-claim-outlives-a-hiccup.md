# After a secondary's hiccup, a loss of power waited for one follower

Status: fixed.

**Found by** the tester of records. No release had this bug.

**How it showed.** In a group of twelve, a secondary paused for 0.45 s and kept its seat. Within 10 s everything lost power, and all but one follower returned. No shard took a write until that follower was started.

**Cause.** The primary [recruited ahead of its verdict](../a-failovers-burst.md), and had its witnesses save an intent that named the joiner. They keep a withdrawal only in memory, so after the restart the intent was in force again.

**Fix.** The primary still invites the joiner early, but no intent names it before the verdict. Ending a withdrawn intent at once would have left a shorter window, and cost a swap for each hiccup.
A successor's early claim, which f1b2a065 has too, was not changed.

**Cost.** In `TestTimeline` with a dead secondary and three seeds, the gaps were 917, 1,017 and 949 ms, and within 1 ms of that before. The swaps that only ended such intents are gone. It was not timed on real links.

**Test.** `TestAStallLeavesNoFollowerForAPowerLossToWaitFor`. Two tests expected the early intent and the swap that ended it, and now expect neither.
