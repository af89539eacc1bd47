# A recovery can wait for a member that was removed

Status: open.

**Found by** one of about 160,000 new seeds of the simulator: `go test ./internal/lab/sim -run TestRandomExcuses -sim.seed 2010693572`.

**How it shows.** Both members of a sync set of two have restarted, and one of them has been removed from the cluster. The other waits for its answer, and the shard takes no writes. No write is lost.

**Cause.** It is not known. The removed node runs and answers pings, but the member that waits never repeats its inquiry. `reviewRecovery` is the place to start. The run excuses silent followers at once, which may or may not matter.

**Way out.** `cascade recover` should end the wait, which has not been tried.

**Test.** `TestARemovedMemberThatRunsHoldsUpNoRecovery` replays that seed.
