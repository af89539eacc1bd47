# One control leader with a slow disk makes a large failover miss its 10 s

Status: open.

The tester of histories delayed the fsyncs of the store's leader by 0.6 s, and killed the primary of 4,096 shards. Writes stopped for 10.6 to 12.3 s. With the same delay on another member, they stopped for under 2 s.

The slow member kept the lead. A delay of under a second starts no election, a follower stands only if nothing commits, and the choice of a better leader weighs only distance. The failover takes two rounds of 35 transactions, and each waits for that disk.

No fix has been tried. Each member could time its own fsyncs, and a leader could hand over to one whose disk is much quicker.

`TestALeaderWithASlowDiskHandsOver` is expected to fail. It slows the leader's database and shows that it keeps the lead, but does not time a failover.
