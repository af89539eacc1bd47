# A `SCAN` whose reply was lost could not be repeated beside another scan

Status: fixed.

**Found by** the tester of clients.

**How it showed.** A client's connection closed before it had read a reply. One other scan of 100,000 keys then ran for 3.6 s, and the repeat got `ERR invalid cursor`.

**Cause.** The server kept the last 4,096 answered cursors of all scans together, so one quick scan pushed out the others'.

**Fix.** A cursor stays apart until the next one of its scan is used, which shows that the reply has arrived. The cursors that ended scans have room of their own too.

**Cost.** A server keeps up to twice as many cursors.

**Test.** `TestACallCanBeRepeatedHoweverFarAnotherScanHasGone`.
