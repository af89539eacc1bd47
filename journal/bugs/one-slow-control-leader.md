# One control leader with a slow disk made a large failover miss its 10 s

Status: fixed.

The tester of histories delayed the fsyncs of the store's leader by 0.6 s, and killed the primary of 4,096 shards. Writes stopped for 10.6 to 12.3 s. With the same delay on another member, they stopped for under 2 s.

**Cause.** The slow member kept the lead. A delay of under a second starts no election, a follower stands only if nothing commits, and the choice of a better leader weighed only distance.

**Fix.** Four times a second, each member times its waits for a processor, an fsync and its database's lock. The median of the last five is its drag. A member asks for the lead if the leader's drag is twice its own and 100 ms more,
unless its place would cost more than that saves. etcd's own figures would come too late, since the store is idle until the failover. The same trial now stops writes for 1.6 and 1.9 s.

**Cost.** Each member of a store of several makes four small fsyncs a second, and asks its leader twice a second. A leader of an earlier release tells no drag, and keeps the lead.

**Tests.** `TestALeaderWithASlowDiskHandsOver` and `TestOnlyAClearGainMovesTheLead`.
