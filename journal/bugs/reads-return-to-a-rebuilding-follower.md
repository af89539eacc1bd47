# Reads went back to a follower that was still rebuilding, and waited half a second

Status: fixed.

**How it showed.** While a wiped follower rebuilt, read p99 rose from 10 to 537 ms. Nothing failed, and no answer was wrong.

**Cause.** One served review made that follower the client's reader. The client still counted it as a node that refuses, so it held its reads and their hedges for a beat.

**Fix.** A served review ends that wait, and a node that has failed lately must serve 16 in a row. [The journal](../beyond-memory.md#the-peaks-came-from-the-client) has the figures.

**Tests.** `TestAReviewThatIsServedEndsTheWaitForBeats` and `TestOneShardDoesNotWinTheReadsBack`.
