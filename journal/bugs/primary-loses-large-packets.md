# A primary whose large packets were lost kept its shard

Status: fixed.

**Found by** the tester of the core.

**How it showed.** Packets of over 1,400 bytes were dropped on their way out of the primary, or out of its region. After one write of 3 kB the shard took no writes, and then served no reads, for as long as that lasted.
Nobody took over, or the two members in that region took turns. P5 allows 10 s.

**Cause.** A lane is dialled again once nothing has been acknowledged for 2 s. Each new connection carried a round, which the secondary rejected, since it lacked the entries before it. Those were sent again, and stopped the lane again.
The secondary counted that round as a sign of life, so the primary was never silent on the shard for 2.5 s. The simulator's narrow links were never dialled again, and so did not show it.

**Fix.** Only an append that fits a secondary's log shows that the primary feeds it. The primary already judged its members so, since a rejection does not count there either.

With the tester's script, writes stopped for 3.2 s if only the primary's packets were lost, and for 7.0 s if its region's were, in two runs each.
The same tester limited a region's outgoing links to 60 kB/s beside writes of 60 kB, and its two members took turns for 23 to 45 s. With this fix that took 6.9 to 7.1 s in three runs.

**What is left.** Random loss of half of a region's outgoing packets can [still stop writes](lossy-region-stops-writes.md) for over 10 s.

**Cost.** None in a healthy cluster. A secondary that gets only appends which do not fit for 2.5 s now suspects its primary.

With only three hosts the faulty node is invited again and again as the third disk. In the simulator it now and then takes the shard back, and loses it 3 s later.

**Test.** `TestAPrimaryWhoseLargePacketsAreLostIsReplaced` in `internal/lab/sim`.
