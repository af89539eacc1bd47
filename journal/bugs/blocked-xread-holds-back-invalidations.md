# A connection that waited in XREAD got no invalidations and no messages

Status: fixed.

The testers of connections and of the record found it, on a node with quick reads. With `BLOCK 0` on a quiet stream, the cache stayed outdated without limit.

A tracked read keeps the socket until its reply has been written. The node's own copy answered the first try, which wrote no reply, and only the end of the command gave the socket up.
A read of several shards kept it in the same way while it waited for the last. And a pipeline that never had to wait sent no invalidation until its end.

The socket is now given up behind each try, a read of several shards is tracked only once it has all of them, and invalidations go out between any two replies. Each lot is a write of its own, so an own write to a cached key costs one more packet.
A connection that still cannot be told in time [is closed](../late-invalidations.md).

`TestAnInvalidationPassesABlockedReadOfAStream`, the other tests of `resp/overdue_test.go` and the scenario `busy-caches` show it.
