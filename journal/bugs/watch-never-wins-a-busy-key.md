# `WATCH` does not win against the plain writers of a busy key

Status: open.

**Found by** the tester of applications.

**How it shows.** Celery puts each unacknowledged task back under `WATCH unacked`, and repeats without limit in the worker's only thread. Every task of every worker writes that hash twice. With writes of 70 ms, beside 30 tasks a second, a worker that was told to stop had put back none of its 30 tasks after 30 s. Valkey 9.1 took 3 s. In one region, beside 250 to 400 tasks a second, a worker that found a dead one's 50 tasks ran nothing for 40 s.

**Cause.** A watch takes the committed version, so a write that is still committing has already broken it. The window is a whole commit, where Valkey's is the client's round trips. Plain writers never wait, so the chance falls steeply with their rate times the commit's time.

**No fix has been tried.** After a connection has lost a few times, its next `WATCH` could make the primary hold other writes of the key for a few round trips.

**Test.** `TestAWatchWinsAtLastAgainstPlainWriters`.
