# One lost segment kept every archiver from starting

Status: fixed.

**Found by** the tester of backups, on real processes.

**How it showed.** The segment that last listed the bases was deleted. Every archiver then failed at its start, and so did a restore to any moment.

**Cause.** Both read only the newest state, which needs that segment.

**Fix.** An archiver goes back to the last state that it can read, raises an alert and takes new bases. A restore with `--at` uses that state if it covers the moment. One without `--at` still fails, since it would lack later writes in silence.

**Test.** `TestAfterALossAnArchiveNamesJustTheMomentsThatItHolds`.
