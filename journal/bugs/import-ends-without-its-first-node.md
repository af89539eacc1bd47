# An import failed its check if the node in `--addr` had gone

Status: fixed.

**Found by** the tester of imports.

**How it showed.** It followed through that node's death, and exited with `UNAVAILABLE` at the cut-over.

**Cause.** Each check dialled once, and only the addresses of the command line.

**Fix.** It dials the nodes of the present layout too, for up to a minute. The check also judges expiry by the cluster's clock now, since a clock that was ahead on the importing machine excused wrong keys.

**Test.** `TestTheCopyIsExactAfterFaultsOnBothSides`. `TestImportOfAFile` has the clock.
