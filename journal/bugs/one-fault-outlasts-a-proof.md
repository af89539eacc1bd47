# Healthy followers ran out of proof during a slow failover

Status: fixed.

**Found by** a sweep of `TestRandom`, in 2 of 5,746 new seeds.

**How it showed.** One lasting fault left followers that it did not touch without a proof for over 5 s, so they refused reads. No answer was wrong.

**Cause.** There were two.

- The region of two members went deaf, and the third gave them the 5 s that busy members get. It had been stopped long before, and late answers prolong the spell that follows a stop.
  A ping to a follower had been lost in a cut. The next was sent 8 s later and answered at once, and that counted as an answer that was 10 s late.
- A primary that could only ping was replaced after 2.7 s. It was also its region's head. Its children's standbys then had proofs that were 2.7 s newer than their own, which counted as a backlog, and
  a backlog comes from the parent alone. They lacked seven entries. So each rank waited over a second to leave its parent, one after the other.

**Fix.** Only the answered ping's own delay prolongs the spell. A copy that has no entry of the current epoch, and lacks at most 256, takes them from its standby however old its proof is. Across regions a node's shards [share those 256](far-standby-repeats-every-shard.md), so with many shards a region that has lost its head's feed still waits for its ranks.

**Cost.** If a sync set changes while a follower is cut off for 1 to 5 s, up to 256 entries of that shard can reach it twice. Members that really are busy, or were just stopped, still wait up to 5 s for each other.

**Tests.** `TestALostPingDoesNotProlongTheSpellAfterAStop` in `internal/protocol/peer`, and `TestT8AStandbyFeedsAtOnceAfterASlowFailover` in `internal/lab/sim`. They replace a replay of the two seeds, which both pass.
