# A write that is given up at once can land over the next one

Status: open.

**Found by** reading [the fix for held attempts](held-attempt-lands-later.md).

**How it shows.** A client sends `SET k old`, and the network holds its server's attempt. A millisecond later it hangs up, and gets `OK` for `SET k new` at another node. When the link returns, the key goes back to `old`.

**Cause.** A write yields only to those that were sent over 20 ms after it. That grace grows once others have overtaken it twice.
Both times count as of the usual arrival at the primary. So if the next write goes through a server that is nearer to the primary, the difference of their ways adds to the grace.
A TLS client whose hang-up a stalled server sees late gets no 20 ms, but that difference counts for it too.

**Why it stays.** The primary sees the same when two clients write a hot key. With no grace, a writer whose way is slower than usual would be refused for as long as the other goes on.
A grace that grew too little [was tried](../postmarks.md#the-grace), and gave `redis-benchmark` an error. Stopping the key for a round trip to each overtaken writer would close the gap, but would let one far client stall the near ones. That was not built.

Give a client a timeout of over 0.1 s and servers of one region, and use `IFVERSION` on keys that others write.

**Test.** `TestAWriteThatIsHeldOnItsWayDoesNotUndoOneRightBehindIt`, which is expected to fail.
