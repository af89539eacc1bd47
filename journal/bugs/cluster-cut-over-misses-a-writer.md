# A cut-over from a cluster missed a writer

Status: fixed.

**Found by** the tester of imports.

**How it showed.** One primary's check took 3 s. Another was written 200 times meanwhile, and the import exited with 0.

**Cause.** Each primary was left as soon as its own check had ended, which could be milliseconds after the interrupt.

**Fix.** No primary gets its last look before all have been checked, and each is watched for at least 2 s. The error names the command and its key. A `MOVE` or `COPY` from another database counts as a write too.

**Cost.** A cut-over takes at least 2 s.

**Test.** `TestEveryPrimaryIsWatchedUntilTheLastHasBeenChecked`.
