# `cascade put KEY -` ignored the first signal

Status: fixed.

**Found by** trying the shell's data commands against the manual.

**How it showed.** While `put` waited for standard input, SIGINT and SIGTERM did nothing until the input ended. The manual says that either stops a command.

**Cause.** The signal only ends a context, which the read did not watch.

**Fix.** `put` waits for the read or the signal, and says that nothing was written.

**Cost.** None.

**Test.** `TestPutStopsWhileItWaitsForInput`.
