# A woken node runs an abandoned write if its peers restarted in its pause

Status: fixed.

**Found by** the tester of the fix for abandoned writes.

**How it shows.** A follower was paused with its clock just as its parent and standby crashed and restarted. Its client gave up a `SET`, and wrote a newer value elsewhere. The follower woke and ran the old one, in 4 of 4 runs.

**Cause.** A peer's new run has no reading from before the pause. Its second answer passes the check of the clock all the same, so the hang-up is taken for a healthy half-close.

**Fix.** The check now covers time without a gap. A peer counts only from its first answer, so the node prefers one that has timed it since the last check. If none is left, it suspects a pause in between, and connections look for a hang-up as after a real one. Wall clocks play no part, since they may have stopped too.

**Cost.** After such a gap a connection's next write waits 20 ms, and is refused if the client has closed its sending half. A client that is still there is never refused on a suspicion.

**Test.** `TestF5AStopIsSuspectedIfEveryPeerHasRestarted`, `TestF5ARollingRestartRaisesNoSuspicion` and `TestAWriteThatWasGivenUpInAHiddenPauseDoesNotRun`.
