# A redial could race with the first dial of a control member

Status: fixed.

**Found by** the race detector, in a node that had just started. No crash was seen.

**Cause.** gRPC's `ResetConnectBackoff` walks its map of connections without the lock, and the first dial adds to that map. Go ends a program that it catches doing so.

**Fix.** It is called only for a connection that has failed, whose map no longer changes.

**Test.** `TestARedialDuringTheFirstDialRacesWithNothing`, under the race detector.
