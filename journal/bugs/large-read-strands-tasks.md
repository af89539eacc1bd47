# A read of a few megabytes is refused, which strands asynq's tasks

Status: open.

**Found by** the tester of applications.

**How it shows.** An asynq worker is killed while it runs 100 tasks of 20 kB. None runs again, and the only sign is a warning each minute. Tasks of 2 kB are recovered. BullMQ's `getJobs` fails for 100 jobs of 20 kB. keyv's `getMany` of 100 values of 50 kB finds none and throws nothing, and Django's `get_many` raises. Valkey 9.1 serves them all.

**Cause.** A reply must fit one answer of a node. asynq lists the whole message of every expired task in one script. That changes nothing, but comes as `EVALSHA`, so it has `MaxReplyBytes`, the 1.5 MiB that a write may log. A read, such as an `MGET` within one shard, has 4 MiB.

**No fix has been tried.** A script that has changed nothing needs no log, so it could have a read's limit. That limit should rise to about 64 MiB, which must be charged to the memory of the node and of the gateway.

**Test.** `TestAReadMayReturnAHundredValuesOf50kB`.
