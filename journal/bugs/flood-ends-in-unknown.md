# Under a flood, some writes end UNKNOWN and are not shed

Status: open.

**Found by** the project's flood test, in one of four full runs of CI.

**How it shows.** At five times the peak of writes through the Go client, some writes got no answer within 3 s, and ended `UNKNOWN` after 15 s. Three writes of a light client did too. The flood took 12 s to drain, where the others took under one. No answer was wrong, and no sync set changed.

**Cause.** It is not established, nor whether 7647529 has it. A write whose first attempt went unanswered stays unknown even if its repeats are shed. [The new search for a way to write](../finding-the-way.md) may add to the load.

**What is left.** No fix has been tried. Compare both versions over many runs first.

**Test.** `TestFloodThroughTheGoClient` is expected to fail on `UNKNOWN` alone. Its load and its other checks are unchanged.
