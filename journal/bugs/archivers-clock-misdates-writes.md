# `restore --at` was wrong by as much as the archiver's clock

Status: fixed.

**Found by** the tester of the known issues.

**How it showed.** With clocks 0.85 s apart, a restore lacked writes from up to 0.79 s before its moment, or had some from up to 0.69 s after it.

**Cause.** The archiver preferred its own wall clock while that was within a second of the cluster's.

**Fix.** It uses only the cluster's time of day. How far a log reaches is dated by the nodes' last answers, which can only be behind. The start of a base is dated by a question that is asked after the base was read.

**Cost.** The covered span ends one trip sooner. An interrupt waits 250 ms more, so that its own moment is covered.

**Test.** `TestTheArchiversOwnClockDatesNothing`.
