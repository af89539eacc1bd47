# A queue's upkeep passes the budget of one write

Status: open.

**Found by** the testers of applications and of queues.

**How it shows.** Each of these gets `TOOLARGE`, and works on Valkey 9.1. The first two do not clear by themselves, since the script writes nothing and meets the same jobs next time.

| Call | Fails with | Works with | What follows |
|---|---|---|---|
| BullMQ's check for stalled jobs | 300 stalled among 1,200 active | 100 among 1,000 | A dead worker's jobs do not run again. |
| BullMQ's `removeOnComplete`, set on a queue with a history | 7,000 kept jobs | 5,000 | Every job that succeeds is marked as failed. |
| BullMQ's `clean` with no limit, and `drain` | 10,000 jobs | | An error |
| BullMQ's `getState`, `remove` and `changePriority` | 110,000 waiting | 90,000 | An error |
| RQ's `job.cancel` | 110,000 waiting | 20,000 | An error |
| RQ's `queue.empty` | 20,000 waiting | 12,000 | An error |
| asynq's `RunAllScheduledTasks` and `ArchiveAllPendingTasks` | 10,000 tasks | 6,000 | An error |

**Cause.** A write or script has `MaxWriteVisits`, which is 100,000. `LREM` pays a visit for each value that it passes, so taking back stalled jobs costs the stalled times the active. The other scripts run several commands for each job.

**No fix has been tried.** A walk over a list's neighbours could cost far less than a lookup, and a script that runs outside the node's lock could have millions of visits. The aim is a million waiting jobs and 10,000 active ones.

**Test.** `TestAQueuesUpkeepFitsOneWrite`.
