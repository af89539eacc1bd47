# A control member exited before its advice was written

Status: fixed.

**Found by** the tester of the fixes to sync sets and storage.

**How it showed.** A member whose folder had gone back ended with etcd's own line, and without the line that says what to do.

**Cause.** Two fixes met: the log now goes through a queue, and the member called `os.Exit` directly.

**Fix.** It waits for the queue first.

**Cost.** None.

**Test.** `TestAMemberThatCannotGoOnSaysSoBeforeItExits`.
