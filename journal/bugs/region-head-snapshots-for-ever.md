# A region's head installed snapshots for ever

Status: fixed.

**Found by** the tester of storage.

**How it showed.** Under heavy writes, a restarted head took 32 snapshots of one shard in a minute, and never served.

**Cause.** It took each from a neighbour below it. Only a donor keeps the log after its snapshot, and that one may not feed the head. The members had trimmed theirs by then.

**Fix.** A copy that no parent has fed since its last snapshot takes the next from a possible parent.

**Cost.** Such a head takes two snapshots, and the second crosses regions. In one run of the tester's script on a busy machine it took three, two of them from its neighbour, and served after 9 s. That was not traced.

**Test.** `TestT5AHeadWhoseSnapshotLeadsNowhereTakesTheNextFromItsSource`.
