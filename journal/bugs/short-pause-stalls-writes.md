# After a short pause, a busy Redis connection gets no reply for up to 10 s

Status: open.

**Found by** the tester of the fix for abandoned writes.

**How it shows.** A secondary was paused for 0.3 s with its clock. Of 1,164 `SET`s that one ioredis connection sent at 100 a second, 630 passed their timeout of 5 s. After a plain pause of 3 s, 54 did. No data was lost, and 7647529 does not stall.

**Cause.** [The fix for abandoned writes](woken-node-runs-abandoned-set.md) brought it. After a pause, a connection reads ahead for a hang-up while input keeps coming, for up to 2.5 s, and a live stream always does. [One stop is also found many times](stop-is-found-for-ever.md), so those waits follow each other.

**What is left.** The fix stays, since the loss that it closed is worse. The look ahead has to tell held input from a live stream, and can ignore stops too short for any client to give up. Neither has been tried.

**Test.** `TestAShortPauseDoesNotHoldUpASteadyWriter` is expected to fail.
