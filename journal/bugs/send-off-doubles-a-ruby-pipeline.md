# A planned stop doubled the writes of a redis-rb cluster pipeline

Status: fixed. [A client that is taken for ioredis can still be split](pause-splits-a-cluster-pipeline.md).

**Found by** the tester of Redis clients. It came with [the sending away of cluster clients](planned-stop-swaps-cluster-writes.md).

**How it showed.** Clients of redis-rb 4.8 sent pipelines of `INCR`s through a rolling restart. In each of five runs, one to three confirmed pipelines counted too much, as 351 for 200. `c8817e44` had none in 48 restarts.

**Cause.** That library gives no name and spells in small letters, so it was sent away as ioredis is. It sends each command by itself, so the node ran a pipeline's start and gave `MOVED` to the rest. It then sent all of it again.

**Fix.** A nameless client is sent away only if it [begins with the ready check of ioredis](nameless-ioredis-loses-its-watch.md). And then that waits for a batch of which nothing had come before the last writes were answered.
None of 3,757 pipelines was wrong in 10 restarts. Nor does a stop wait for the idle connections of such libraries any more.

**Cost.** An old ioredis with `enableReadyCheck: false` has its connection closed, as in the last release, and [can swap writes](closed-owner-scatters-writes.md).

**Tests.** `TestOnlyANamelessClientThatBeginsAsIoredisIsSentOff` and `TestAStoppingOwnerRunsWhatCameWhileAPipelineCommitted`.
