# A cluster with the most shards that the flags allow takes long to serve

Status: open.

**Found by** the tester of sync sets.

**How it shows.** With 16,384 shards on one primary, three nodes of a busy machine took 17 s to become ready, and in two other tries over 30 s. At first they never served at all.

**Cause.** There were three causes, and they are fixed. Rounds came ten times a second however many shards a node led; now their period grows above 4,096 shards. A tick that took its whole period was due again in the very next step, so one message got in for each tick; now a tick leaves as long again to other steps. And finding a shard's restore lock took a search, which made the first status take seconds.

**What is left.** Quiet copies now [rest](../shards-that-rest.md), and [large cohorts](../large-cohorts.md) share more of a failover. Four nodes on four processors start and fail over within the promised 10 s.
But every shard still has its own claim and its own records in the control store, so a restart of all nodes takes longer than that. In `TestSlice`, 1,024 shards on 0.15 cores serve far later than one shard after a power loss, and 4,096 not within a minute. [One failover](../one-failover.md#where-the-targets-stand) has the figures.

With [a sieve before the index](../index-after-a-restart.md#a-sieve-first), the longest write gap of those 1,024 shards fell from 21 and 26 s to 14 and 16, under two seeds. One claim and one record for a cohort are still not built. Four real nodes with 16,384 shards, on four processors of a busy host, last took 4.7 s for a failover and 14.3 s for a restart.

**Test.** `TestTheMostShardsThatTheFlagsAllowAreServed` is expected to fail. On four processors of their own, three nodes start within its 30 s, so it also kills the primary. Whether writes then resume within 10 s depends on the machine. They must within two minutes more. `TestALongTickLeavesAsLongToOtherSteps` covers the ticks.

A [quicker recovery](../timeline-of-a-restart.md) has not changed that. The restart still takes 13 to 15 s, in eight waves of 2,048 shards.
