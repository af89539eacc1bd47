# A write that is given up at once can land over the next one

Status: a limit that [no store survives](../../docs/guarantees.md#what-no-store-survives).

**Found by** reading [the fix for held attempts](held-attempt-lands-later.md).

**How it shows.** A client sends `SET k old`, and the network holds its server's attempt. A millisecond later it hangs up, and gets `OK` for `SET k new` at another node. When the link returns, the key goes back to `old`.

**Cause.** A write yields only to those that were sent over 20 ms after it. That grace grows once others have overtaken it twice.
Both times count as of the usual arrival at the primary. So if the next write goes through a server that is nearer to the primary, the difference of their ways adds to the grace.
A TLS client whose hang-up a stalled server sees late gets no 20 ms, and that difference counts for it only beyond 80 ms.

**Why it stays.** The primary sees the same when two clients write a hot key. With no grace, a writer whose way is slower than usual would be refused for as long as the other goes on.
A grace that grew too little [was tried](../postmarks.md#the-grace), and gave `redis-benchmark` an error.

Three stricter rules were built as prototypes. Twelve clients incremented one key through three nodes of one region for 5 s. Then eight near and four far ones did so for 8 s, over three regions. All shared two cores, and the second case ran once.

| Rule | Increments in one region | Near | Far |
|---|---|---|---|
| As it is | 23,000 to 30,000 | 868 | 185 |
| No grace for a first attempt | 16,000 to 23,000 | 868 | 182 |
| No grace at all, and no allowance for the trip | 19,000 to 20,000 | 875 | 4, and 4 errors |
| The same, and the primary stops the key for a writer that it has refused | 10,000 | 453 | 69 |

None closes the gap. With no grace at all, 10 of the test's 24 keys still went back. None did if the client reset its connection, against 24 as it is.
A plain close within 0.1 s of a command is the same packet as the half-close of `nc`, whose write is promised to run. So the server repeats that write, whatever the primary has refused.
A stricter rule would help only a client that resets or has a far server, and every hot key would pay for it.

Give a client a timeout of over 0.1 s and servers of one region, and use `IFVERSION` on keys that others write.

**Test.** `TestAWriteThatIsHeldOnItsWayDoesNotUndoOneRightBehindIt`, which is expected to fail.
