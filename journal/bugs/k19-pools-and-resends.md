# A `READONLY` pool over several nodes goes backwards, and a resent `INCR` counts twice

Status: a limit, since the library does the same to Valkey. The [manual](../../docs/libraries.md#what-libraries-do-to-any-redis) states it.

The manual admits both. What a node can know is now covered: a cluster client's reads are linearizable, a token covers its connection's promise, and nothing starts for a connection that is known to be gone.

The rest cannot be known. Let a pool have connections to A and B, both over 5 s old, and let B have been cut off from the members and A for a second, with its neighbour. In one run the pool writes through A
and then reads on B. In the other, nobody writes. B gets the same bytes at the same times in both. In the second it is promised to answer without waiting for the primary, so it gives the old value in the
first as well. A could hold its reply until B has the write or its proof has run out, but then any follower that is cut off would stop writes for 5 s. And two reads could still cross, since A and B cannot start to show a write at one instant
unless one of them waits. So no rule for nodes keeps both promises. Dropping the second would make `READONLY` a plain read, which the user already gets by leaving it out.

Nor can nodes tell a pool by its address. Unrelated programs share one behind a proxy, and one program may have several.

Likewise, a resent `INCR` is the same bytes on a new connection as a second `INCR` from a client that had got the first reply, and that one must count. So is a write that the network held
until its client had given up, if the hang-up behind it is lost too. It then lands over later ones. The same goes for a hang-up that comes
[later than the node looks for it](abandoned-writes-still-run.md).
[Postmarks](../postmarks.md) stop an attempt that is under way, but for one that left [within their grace](write-within-the-grace-lands-later.md) before the client's next write.

A second reader checked these arguments, and found no gap for the pool, the resent `INCR` or a lost hang-up. For a hang-up that has arrived behind much input, the limit is how far the node reads ahead, which is a choice. But what it then finds is a hang-up right behind the last command. `cat commands | nc` sends just that, and its writes are promised to run.

A connection is also lost when its node stops in [a long pause](stop-cuts-pipelines.md) between two pieces of a pipeline, and when ioredis leaves a node that is cut off or paused, and gets no reply within its 2 s.

Plain reads, `AFTER` or a token avoid the first, and `CS.INCRBY` with an `ID` the second.

Only a process on the client's own host, which owns the session and the request ids, can close these. With a drained node in that role, a client counted none too many in 65,266 `INCR`s through ten kills, where a cluster client counted 21 too many in 90,589.
With one reply dropped, ioredis counted twice on Valkey 9.1 too.

`TestAReadOnlyPoolOverTwoNodesNeedsAToken`, `TestAResentIncrementCountsOnceOnlyWithAnID` and `TestAWriteWhoseHangUpWasLostRunsUnlessItNamesAVersion` show each case and its remedy.
