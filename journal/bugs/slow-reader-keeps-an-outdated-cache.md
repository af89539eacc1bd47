# A client that read a long reply slowly kept an outdated cache

Status: fixed.

**Found by** the tester of the Redis server's fixes.

**How it showed.** A client read an `MGET` of 15 MB at 300 KB/s, and noticed only 19 s after a write that it had been closed. At 200 KB/s it was not closed at all.

**Cause.** Up to 4 MB waited in the socket, ahead of an invalidation or the close. And one write took so long that the client counted as one that [reads nothing](../late-invalidations.md).

**Fix.** A connection that gets its own invalidations writes 32 KiB at a time, and on Linux its socket holds only about as much unsent. The client now notices after 5.2 s, which includes the time to read what its own socket held.

**Test.** `TestAClientThatIsSlowToTakeOneLargeValueIsClosed`.

**Cost.** A `GET` of 1 MB takes such a connection 32 writes. On two busy cores that took about 2 ms with and without them, in three runs of 200 reads whose medians varied by more than the difference.
