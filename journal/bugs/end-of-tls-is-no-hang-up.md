# A client that ended only TLS seemed to wait, and its write then undid a later one

Status: fixed. `c8817e44` has it.

**Found by** the tester of [the fix for short timeouts over TLS](tls-timeout-passes-for-a-half-close.md).

**How it showed.** redis-py's asyncio client timed out on `SET k old` at a follower that was cut off. `SET k new` was confirmed at the primary half a second later. When the cut healed, 16 of 16 keys went back to `old`. None did at a gateway, or with the blocking client.

**Cause.** asyncio ends TLS, and leaves TCP open until the server has done the same, for up to 30 s. A node went only by the state of TCP, and did not read while a write was held. So it repeated the write with new postmarks.

**Fix.** The end of TLS counts as a hang-up once a read has met it. A node reads up to 8 KiB ahead on a TLS connection whose write has been held for 50 ms. None of 32 keys then went back, with a timeout of 0.5 s or of 0.15 s.
Telling the end of TLS by the size of the unread record was not built, since a value's closing line break can have the same size.

**What failed.** The first version cut healthy scripts that end only TLS: 15 of 15, by its tester's count. A long script's end is read late, and the silence before that passed for a timeout. Such a hang-up is now dated by the client's last bytes, and none of 15 scripts was cut.

**Cost.** One timer for each pass of writes over TLS. A script that ends only TLS is now treated like one that closes its sending half.

**The first fix left two cases.** A second tester showed one in two rounds of three, with pipelines of 6 to 7 KB: behind more unread input, the end of TLS was met only once the write had been held for a second.
Reading ahead early there too still left it in 10 runs of 11. The pipeline had waited for another host's clock before its first write, and then started with a fresh postmark. The other case is a write that waits behind a held read, for which nothing read ahead at all.

**The rule now** names no particular wait. A TLS connection that has not read for 50 ms takes in its input before its writes start, and reads up to 8 MiB ahead while one is held. That costs a millisecond after such a wait.
Each of the two cases undid the later write in 4 runs of 4 before, and in none of 6 after.

**That left a stall of the server.** A node was paused for 0.7 s, and redis-py's asyncio client timed out meanwhile. The first read afterwards counted as fresh, although it took only the start of the pipeline, so 4 of 7 pipelines undid a later write.
The first writes after a stall of 0.1 s now take in their input too. A pipeline of hundreds of KB can still do it, since its end then waits in the client.

**Tests.** `TestAWriteWhoseClientEndsOnlyTLSDoesNotUndoALaterOne`, `TestAnEndOfTLSThatIsReadLateIsAsOldAsItsBytes`, `TestAPipelineWhoseClientEndsOnlyTLSDoesNotUndoALaterWrite` and `TestAPipelineThatEndedTLSDuringAStallDoesNotUndoALaterWrite`.
