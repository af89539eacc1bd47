# A planned stop cut a pipeline that was still arriving, so its `INCR` counted twice

Status: fixed.

**Found by** the tester of known bugs.

**How it showed.** redis-py sent one `INCR` and some `SET`s, and the node got SIGTERM once the `INCR` had committed. If the link held the rest for 0.8 s, or took 3 s to carry it, the counter ended at 2.

**Cause.** A closing server took 0.1 s of silence, or a second in all, for the pipeline's end. That is less than one retransmission. redis-py then sent all of it again.

**Fix.** Where the input ends inside a command, or its last piece has filled a packet, the server waits for 1.5 s of silence and up to 5 s in all. Libraries cut a pipeline only into larger pieces than that, so a client of small
commands holds a stop up no longer than before. Writes start for 3.5 s, so that the wait itself refuses none. A command that is being put aside in a file is no longer dropped either. The first connection that is cut even so is logged.

**Cost.** Beside such a client a stop takes up to 1.5 s longer, and its last replies wait for as long. One that never pauses holds the stop for 5 s, and its late writes get `UNAVAILABLE`.
Any limit leaves a slower link, which then has the effect of [a crash](k19-pools-and-resends.md).

**Tests.** `TestAClosingServerWaitsOutAHiccupInAPipeline` and `TestAClosingServerTakesAPipelineFromASlowLink`.
