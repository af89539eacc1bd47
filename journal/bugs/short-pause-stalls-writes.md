# After a short pause, a busy Redis connection gets no reply for up to 10 s

Status: fixed.

**Found by** the tester of the fix for abandoned writes.

**How it shows.** A secondary was paused for 0.3 s with its clock. Of 1,164 `SET`s that one ioredis connection sent at 100 a second, 630 passed their timeout of 5 s. After a plain pause of 3 s, 54 did. No data was lost, and 7647529 does not stall.

**Cause.** [The fix for abandoned writes](woken-node-runs-abandoned-set.md) brought it. After a pause, a connection reads ahead for a hang-up while input keeps coming, for up to 2.5 s, and a live stream always does. [One stop is also found many times](stop-is-found-for-ever.md), so those waits follow each other.

**Fix.** A kernel that holds input back speeds up with each trip, and a live client keeps its pace. So a connection now reads ahead only while the total doubles every 40 ms, or every two trips. A stop of the clock under a second is no pause for a connection, since no client gives up in it. The tester's stream then had no timeout, and its worst waits were 0.31 s and 3.4 s.

**Cost.** A live stream still waits once, for up to 0.7 s on a near link. A hang-up is found behind no more than the link carries in about half a second. Linux sizes a socket's buffer by its link, so that covers what a closed socket holds, but not all that a program may still have queued.

**Test.** `TestAShortPauseDoesNotHoldUpASteadyWriter`, and `TestAHangUpIsFoundBehindALargePipeline` for the other side.
