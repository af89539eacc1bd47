# A planned stop cut a writer that was steadily reading its replies

Status: fixed.

**Found by** the tester of the fixes for clients.

**How it showed.** Clients sent an `INCR` and `GET`s of 9 to 50 MB in one pipeline, and read at 0.4 to 4 MB/s. Their server got SIGTERM. Four of ten were cut, though none of those had paused for 0.1 s. redis-py sent such a pipeline again over a link of 0.7 MB/s, and its counter ended at 2.

**Causes.** [The overtime](planned-stop-doubles-long-pipeline.md) went by the last write to the socket that had returned. The kernel wakes a writer only when much of its buffer is free, which can take longer than the 2 s allowed. And a connection counted as a writer only once its batch had ended.

**Fix.** While replies wait for room, the kernel is asked when it last sent any. A connection counts as a writer as soon as it has taken a write. None of the ten was then cut, and redis-py counted once, at a node and at a gateway.

The files in `deploy` allowed 30 s for the longest stop, of which a gateway spends 5 before it begins, and a node some on its roles. They now allow 40.

**Cost.** macOS does not tell that time, so a writer that has stopped reading gets all of the overtime there.

**Since then** a stop has [one deadline](large-write-prolongs-a-stop.md), and the overtime and its test are gone. Such a writer is cut after 7 s.
