# An idle cluster with the most shards that the flags allow serves nothing

Status: open.

**Found by** the tester of sync sets.

**How it shows.** With about 12,000 shards or more on one primary, every write ends as `UNKNOWN` and every read as `STALE`.

**Cause.** Each shard starts a round ten times a second, whether or not the answers to the last have been read. Once a round costs more than its period, they only pile up.

**What is left.** Rounds should wait for their answers, without slowing those of a far secondary or the repair of a stalled one. That has not been tried.

**Test.** `TestTheMostShardsThatTheFlagsAllowAreServed`.
