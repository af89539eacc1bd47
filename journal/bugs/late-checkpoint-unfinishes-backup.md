# A checkpoint that landed late made a finished backup unfinished

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A bucket answered one write with 504, and applied it 3 s later, when the only run had ended well.

**Cause.** Checkpoints and the finished manifest were writes of one file, with no condition.

**Fix.** Progress is kept in the run's [claim](../fencing-backups.md), and the manifest is written over a known version.

**Cost.** None beyond that of the claims.

**Test.** `TestAFaultAtAnyCallToTheStorageLeavesTheResultExact`, with calls that land late.
