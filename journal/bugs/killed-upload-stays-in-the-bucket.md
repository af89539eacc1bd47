# The parts of a killed upload stayed in the bucket

Status: fixed.

**Found by** the tester who compared the code with the services that it relies on.

**How it showed.** An archiver was killed while it sent a base in parts. They outlasted the retention, with data that had been deleted.

**Cause.** No listing of files shows unfinished uploads, so nothing pruned them.

**Fix.** Pruning aborts those below the oldest needed number, and a finished backup aborts those of its folder.

**Cost.** Two more rights on the bucket.

**Test.** `TestTheUploadsOfKilledRunsAreAborted`.
