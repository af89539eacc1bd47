# One stop of a node's clock is found again for minutes

Status: open.

**Found by** the tester of the fix for abandoned writes.

**How it shows.** A follower was paused once for 0.4 s with its clock. A busy Redis connection then stalled for 2.5 s every 10 s, for the minute that was watched.

**Cause.** Every ping from a peer is compared with the last reading of its clock, which only an answer to this node's own ping renews. Each comparison counts as a new stop, and [holds up Redis writes](short-pause-stalls-writes.md).

**What is left.** The node could ping that peer, or drop the reading. Neither has been tried.

**Test.** `TestOneStopOfTheClockIsFoundOnce` is expected to fail.
