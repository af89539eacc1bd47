# A primary that large packets did not reach kept its shard

Status: fixed.

The tester who replayed reports about other systems dropped full-sized packets on their way to the primary, as a wrong MTU does. No large write was confirmed, small ones had gaps of up to 16 s, and `status` said that all was well.

All that a primary must hear from its members is small, so by every test of the sync set it was healthy.

Every two seconds a primary now asks all its secondaries at once for 9,000 bytes of padding, on the lane of their pings. On such a path they then fall silent together, and take over as from any deaf primary.
It also asks its recruits once it has lost both secondaries, or it could replace them faster than they could act.

That costs 4.5 kB a second for each pair of nodes. If every path drops large packets, the shard now stops, where a trickle of tiny writes used to pass. Nodes of earlier releases are not asked.

`TestAPrimaryThatLargePacketsDoNotReachIsReplaced` shows it.
