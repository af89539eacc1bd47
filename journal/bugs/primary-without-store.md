# A primary without the control store could evict nobody

Status: fixed.

The tester who checked histories found that a restarted or slow secondary stayed for good, if the primary alone was cut from the control store.
The cause, the fix and the cost are those of [the primary that was cut from the store](primary-cut-from-store.md). A swap that a faulty member calls for counts as progress that is owed,
so the shard moves even while slow commits go on.

`TestS16APrimaryThatCannotEvictASlowMemberYields` shows it.
