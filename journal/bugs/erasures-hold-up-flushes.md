# A node that had freed hundreds of copies flushed nothing for 20 s

Status: fixed.

**Found by** `cascade verify --scenario drain --shards 600 --seed 130`, which missed its 60 s on four vCPUs of a busy machine.

**How it shows.** A region is drained and restored. Its head gives no snapshot for 28 s, and the others say that it went silent.

**Cause.** Erasing a copy is an ingest with its own fsyncs, which took about 35 ms there. All 600 queued for the flusher's lock at once, and every flush and snapshot queued behind them.

**Fix.** Erasures wait for each other first, so a flush is behind one at most. In one run, the same drain and return then took 30 s. That run still failed, because two writes of 257,705 operations were refused as overloaded.

**What is left.** Each copy is still erased and installed alone, so the time grows with the shards however small they are. In the failed run a node installed about four snapshots a second. One ingest for a range of shards would end that, and was not built.
Most copies of the second run came from the log, so its gain may not be all the fix's.

**Test.** `TestAFlushWaitsBehindOneErasureAtMost`.
