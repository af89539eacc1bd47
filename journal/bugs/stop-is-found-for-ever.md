# One stop of a node's clock is found again for minutes

Status: fixed.

**Found by** the tester of the fix for abandoned writes.

**How it shows.** A follower was paused once for 0.4 s with its clock. A busy Redis connection then stalled for 2.5 s every 10 s, for the minute that was watched.

**Cause.** Every ping from a peer is compared with the last reading of its clock, which only an answer to this node's own ping renews. Each comparison counts as a new stop, and [holds up Redis writes](short-pause-stalls-writes.md).

**Fix.** A reading remembers the lead that it has shown, and only a greater one is a new stop. Dropping the reading would have hidden a second stop.

**Cost.** Each peer still shows a stop once. Only the first counts as a certain pause, so the others refuse no pipeline.

**Test.** `TestOneStopOfTheClockIsFoundOnce`.
