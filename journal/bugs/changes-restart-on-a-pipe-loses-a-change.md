# A restart of the stream of changes on the same pipe lost a change

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A kill cut a line short in a full pipe. The next run's first line was joined to it, and the reader skipped both, in 6 tries of 6.

**Cause.** Only a regular file's last byte can be read, and only there was a half line ended.

**Fix.** A run keeps an empty file beside its checkpoint until it ends. A run that finds that file begins any other output with a line end. Doing so at every start would have given empty lines to readers whose command was never killed. Whole lines cannot be written atomically, since a pipe promises that only for 4 KiB.

**Test.** `TestOnlyARunAfterAKillBeginsAPipeWithALineEnd`.

**Cost.** After a kill, a reader may get one empty line.
