# A node that ioredis had dropped kept back the replies of writes that had run

Status: fixed.

**Found by** reading [an earlier fix](dropped-owner-keeps-retrying.md), which caused it.

**How it showed.** An ioredis cluster client sent a stream of `INCR`s in three regions, while a follower was drained and the primary was paused. Of 27,000, between 84 and 179 counted twice, with no error.

**Cause.** ioredis leaves a node by closing its sending half. It takes the replies that still come, and sends the other commands again. At the first failed command the node closed the connection, so that
the caller would see no error. But that write might have been logged, and those of other shards behind it had often succeeded.

**Fix.** The node closes without a reply only if no remaining command has written, may have, or depends on a `WATCH`. A write in doubt is first settled: a repeat of its id with a condition that cannot hold
either finds it or bars it. A command that wrote nothing, in front of one that did, gets `MOVED`. With a client that listens to the end, none counted twice, against 84, and none failed.

**Cost.** Settling takes a log entry and up to a second. If it fails, as on a node that is cut off, the caller now gets `UNKNOWN`, and the writes behind it get `UNAVAILABLE`. So do several `CS.` writes that were sent together without an `ID`.

By default ioredis listens for 2 s. A node that is paused or cut off for longer does not answer in time, which is [a resend after a lost connection](k19-pools-and-resends.md). About 20 of the 27,000 still counted twice that way.

**Test.** `TestAClusterClientThatLeavesHearsOfEveryWriteThatMayHaveRun`.
