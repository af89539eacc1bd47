# A planned stop doubled the increments of a busy ioredis program

Status: fixed.

**Found by** the tester of clients. The last release has it too.

**How it showed.** ioredis sent 100,000 `INCR`s in 0.8 s, and its gateway or node got SIGTERM meanwhile. Every call succeeded, and the counter ended at 102,079 or 109,977. With 100 of them and 5 ms of work after each, it ended at 121 or 134.

**Cause.** The server sent its last replies, discarded input for 0.2 s, and closed. Node.js reads nothing until the program yields. Its next write drew a reset, and it dropped the socket with the replies unread. ioredis then sent all of those commands again.

**Fix.** Only the client's own close shows that it has read the replies. A connection that has written, and was in use in the last seconds, now discards input until then, for up to 5 s.
ioredis and node-redis close as soon as they read the end of the stream, so they are always waited for. Other libraries may never look at an idle connection. They still get 0.2 s, and 1.5 s after each further piece that they send.
The rule holds for every close, so also for `CLIENT KILL` and for a connection that was sent away. Both cases above, and five `INCR`s half a second apart, then counted exactly at a gateway and at a node.

**Cost.** Such a client holds a stop for as long as it is busy, up to 5 s. So does one whose machine has just died. A program that reads nothing for longer sees the stop as [a crash](k19-pools-and-resends.md).

**Test.** `TestAWriterThatHasYetToReadItsRepliesIsNotReset`.
