# Under TLS, each waiting frame kept 64 KiB that nothing counted

Status: fixed.

**Found by** the burst of large puts, once it was run with TLS and a full row cache. The follower reached 1.25 to 1.37 times `--memory`, and 71 MiB of its heap were chunks.

**Cause.** A reader that has no place for a chunk reads 2 KiB, and leaves the rest in its socket. But the layer beneath TLS had read a whole chunk of records ahead for it, and kept that while the reader waited.

**Fix.** That layer reads only 2 KiB ahead for such a reader. A frame that is too large for a chunk no longer takes one on its way.

**Cost.** A larger request on a connection that had been thin takes up to eight more system calls for its first record.

**Test.** `TestTLSReadsLittleAheadForAReaderThatHasOnlyAScrap`.
