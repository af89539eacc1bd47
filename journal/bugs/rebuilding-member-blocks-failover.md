# A member that still copied another shard blocked a failover

Status: fixed.

**Found by** the tester of histories, on real processes. Release `c8817e44` has it too.

**How it showed.** One node of five returned with an empty folder, after a control member had restarted. It got its seats back in seven small shards while it
still installed a large one. The primary was killed, and those seven took no write for 124.5 s, until the eighth was done. If the node restarted meanwhile, they never came back.

**Cause.** A folder counted as a witness (S10) only once all its copies had had a proof, while seats are given shard by shard. So the node neither vouched for the
store nor testified as intact, and one member of three was too few. After a restart it needed a proof of the very shards that waited for it.

**Fix.** [Such a folder is a witness shard by shard](../witness-by-shard.md). The same script now has a gap of under 0.1 s, and of 0.2 s if the node is killed with the primary and started again.

**Tests.** `TestS10AMemberThatStillCopiesAnotherShardStopsNoFailover` and `TestS10AFollowerThatStillCopiesAnotherShardIsAWitness`.
