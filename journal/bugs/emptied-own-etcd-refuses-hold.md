# An emptied etcd of your own refuses `level hold`

Status: open.

**Found by** the tester of the operator's tools, on real processes.

**How it shows.** After an upgrade under a hold, the etcd is emptied while the planner runs on. `level hold` says that the store holds no cluster. `recover` then lets the level rise, and the old release is refused for good. No write is lost. With the planner restarted first, the hold was taken in three runs of three.

**Cause.** `HoldLevel` needs a cluster id, which a planner draws only at its start.

**Why it is open.** No fix was tried, for lack of time. Writing the hold without an id is not enough: the same refusal catches a `--control` that names the wrong etcd, where a hold would seem to be taken and do nothing.

**Test.** `TestAnEmptiedEtcdTakesAHold`.
