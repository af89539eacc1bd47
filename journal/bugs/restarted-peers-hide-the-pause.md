# A woken node runs an abandoned write if its peers restarted in its pause

Status: open.

**Found by** the tester of the fix for abandoned writes.

**How it shows.** A follower was paused with its clock just as its parent and standby crashed and restarted. Its client gave up a `SET`, and wrote a newer value elsewhere. The follower woke and ran the old one, in 4 of 4 runs.

**Cause.** A peer's new run has no reading from before the pause. Its second answer passes the check of the clock all the same, so the hang-up is taken for a healthy half-close.

**What is left.** The check should count only readings from before the command came, or heed a jump of the wall clock. Neither has been tried.

**Test.** `TestF5AStopIsFoundAlthoughEveryPeerHasRestarted` is expected to fail.
