# With no table of regions, each far write of a hot key was refused twice

Status: fixed. No release has it.

**Found by** the tester of [postmarks](../postmarks.md).

**How it showed.** A gateway was 215 ms from the primary, and near clients wrote the same key. Its `INCR` took 0.73 s in place of 0.30 s, and 10 of 10 scripts that closed their sending half got `UNAVAILABLE`.

**Cause.** A postmark allowed for the round trip in the table of regions, which is 50 ms if there is none.

**Fix.** It allows for the shortest round trip that the connection has measured, if that is longer. The greeting alone does not count, since a pause during it would widen the grace.
The first try took the shortest of all readings, and changed nothing: an emulated link delays only half of a greeting.

**Cost.** A new connection can still have its first such writes refused, which has it read the clock again.

**Test.** `TestTwoReadingsTellHowFarANodeIs`.
