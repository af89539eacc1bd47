# `CS.` reads over two nodes went backwards with no `READONLY`

Status: fixed.

**How it showed.** With no fault, a pool's `CS.GET`s over two nodes went backwards in 8 of 500 tries on one machine, and in half of all reads in six regions.

**Cause.** Every `CS.` read on the standalone port was a quick one, whether or not it brought a position. On the cluster port, `AFTER 0` was taken for no position.

**Fix.** A `CS.` read is linearizable unless it has `AFTER`, `MAXAGE` or `LOCAL`, or its connection is `READONLY`, or it [directly follows a token](token-makes-a-pool-quick.md). It then went backwards in 0 of 500.
Such a `CS.GET` or `CS.MGET` [shares its round](../linearizable-redis-reads.md) as a plain read does. Only setting its age to 0 would have cost a pipeline a round for each change of shard, which is 10 to 90 times slower.

**Cost.** A round to the primary, which raised the median from 0.6 to 0.9 ms on one machine, and is a trip to the primary's region on many. Eight pipelines of 32 made 71,000 to 84,000 reads a second on four busy cores, as `GET` does, where they had made 200,000 to 222,000. These reads also wait out a failover.

**Tests.** `TestAReadWithPositionsIsQuickOnlyOnRequest`, `TestAPoolOverSeveralNodes` and `TestAClusterClientsReadsAreLinearizableUnlessTheyNameAPosition`.
