# With no fault, a slow pipeline got no reply in time, and was applied twice

Status: fixed.

**How it showed.** From a far region, redis-py's cluster client with the manual's timeout of 6 s sent 30 `GETDEL`s on one tag. It heard nothing, sent them again, and returned `None` with no error for 26 values that it had deleted.
With `INCR` and `EXPIRE NX`, 13 of 15 counters were too high.

**Cause.** No reply of a window left until its last command had run.

**Fix.** [A finished reply leaves within about 0.1 s](../prompt-replies.md), whatever follows it. The same pipelines then took 7 s, and were exact.

**Tests.** `TestAFinishedReplyLeavesWhateverFollowsIt`, `TestQuickReadsOfBusyShardsAreAnsweredAsTheyGo` and `TestAClientThatReadsLateGetsEachEarlyReplyOnce`.
