# A planned stop gave `MOVED` to the rest of a pipeline

Status: fixed.

**Found by** the tester of the fixes for clients. It came with [the sending away of cluster clients](planned-stop-swaps-cluster-writes.md).

**How it showed.** Six ioredis cluster clients sent pipelines of 10,000 `INCR`s through a rolling restart. In each of three runs, two to five of them got raw `MOVED` errors for part of a pipeline, since ioredis repeats only a whole one. Every count matched the confirmed writes.

**Cause.** Any read that ended between two commands passed for a pipeline's end. These commands had 32 bytes, so nearly all did.

**Fix.** A pipeline also goes on after a read that filled the buffer. So it does after the next read, or any of 16 KiB, if more input has come before the replies leave.

| Rule | Runs with a split |
|---|---|
| Only after a full read | 1 of 2 |
| Also after the next | 3 of 6, since the socket's window cut several reads in a row short |
| Also after any large one | 0 of 4 |

The case that the sending away is for still had no swap, in 60,840 keys and 27 restarts.

**Cost.** A client that is amid pipelines for the whole 2 s has its connection closed, as in the last release. In one of those four runs, on crowded cores, three pipelines failed so, and wrote nothing. A network that pauses exactly between two commands [can still split a pipeline](pause-splits-a-cluster-pipeline.md).

**Test.** `TestAStoppingOwnerHandsBackNoPartOfAPipeline`.
