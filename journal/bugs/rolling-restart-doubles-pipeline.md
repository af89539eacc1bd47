# A planned restart made redis-py apply part of a pipeline twice

Status: fixed.

**Found by** the tester of clients.

**How it showed.** Eight clients sent pipelines of 300 `INCR`s to a follower that got SIGTERM. Up to seven of their counters were too high, with no error.

**Cause.** The node answered the commands of one read, and closed with the rest of the pipeline in its socket. redis-py then sent all of it again.

**Fix.** If a connection has just written and more input waits, a closing node takes that in until the client pauses, and answers it. All eight counters were then exact.

**Cost.** Such a connection closes up to 0.5 s later. Writes that cannot start within a second of the signal get `UNAVAILABLE`, where the client used to send them again.
A client that never pauses is closed as before, and so is one whose next piece is still on its way.

**Test.** `TestAClosingServerAnswersTheRestOfAPipelineThatHasWritten`.
