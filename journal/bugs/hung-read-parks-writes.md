# A primary whose disk hangs on a read is not replaced

Status: open.

**Found by** the tester of the core, with the delays of `--faults` on five nodes. No real device was hung.

**How it showed.** Four clients incremented keys that were not in memory. No write was confirmed for the 30 and 75 s that were watched, the primary stayed, and `cascade status` said "Healthy". No data was lost, and c8817e44 does the same.

With the whole disk hung, one blind put to any shard of that primary ended the wait in under 4 s. With only its reads hung, the increments waited all 30 s although others put.

**Cause.** `client.submit` parks a write outside the core until its rows are fetched, with no time limit. The write never reaches the log, so no sync is owed, and only an owed sync counts as a hung disk. The connection's later writes to that shard wait behind it.

**Fix.** None has been tried, since the bug was found too late to test one. One is left to try: note when a node's fetches last made progress, and treat 2 s without any, while one waits, as a hung disk. The primary then gives way, and `status` names it. A device that is only slow or busy must not cause failovers, nor must reads that hang on every member.

**Way out.** Kill the primary's process. An orderly stop can wait for the read.

**Test.** `TestAPrimaryWhoseReadsHangIsReplaced` is expected to fail. It also checks the way out.
