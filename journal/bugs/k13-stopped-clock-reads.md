# A node that woke from a pause gave Redis clients old reads

Status: fixed.

The manual admitted this for a node that wakes cut off. The tester of its admissions showed that no cut is needed: after a pause of 8 s that stopped the node's
clock, reads that were waiting in its sockets got values 8 s old.

A Redis client tells no time, so the node judged its proofs by its own clock alone. A Go client on the node's machine, and a node that passes a read to
another on its machine, had the same flaw.

Such a read now waits until another host has answered a ping that was sent after the read came. That host's clock gives the most time that can have passed since
an earlier answer, and the proof must be young by that count, just as by a Go client's.

| Option | Why not |
|---|---|
| Distrust proofs when the wall clock jumps against the monotonic one | It misses a pause that stops both. |
| Make every Redis read linearizable | It costs a round to the primary, which is over 200 ms from far regions, and no read is served in a failover. |
| Ask the parent in the tree | A region's head has a far one, and a parent would answer all its children's pings. |
| Wait for the ping, and rely on the rule that notices a stopped clock | That rule lets 0.1 s pass unseen in each pause, which is too much for a small age. |

Each batch of quick Redis reads costs a round trip to a neighbour. With six nodes on one busy machine, in one run each, `CS.GET` from one client went from 0.03 to
0.27 ms at the median. Fifty clients went from 33,000 to 24,000 reads/s, and pipelines of 32 did not change. A node that is alone in its region pays a trip to the
next. One that hears from no other host refuses these reads at once, and not after 5 s.

The pings at first made leaves take entries twice, and `stalled-interior` failed once on its limit of bytes. A step may run the timers early, and only the timer itself took
a hushed feed first, so the parent looked late. Every step that may run them now does.

If the node and the host that it asks are paused together, only age 0 is safe. No clock that takes part in such a read has run.

`TestR6AWokenNodeAsksAnotherHostBeforeItAnswers`, `TestAWokenFollowerGivesARedisClientNothingStale` and `TestAReaderOnItsNodesMachineTellsNoTime` show it. The `fresh` checks of
`cascade verify` and of the simulator no longer excuse a paused node's Redis reads.
