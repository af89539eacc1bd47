# A plain `MGET` of several shards returned a state that never existed

Status: fixed.

**How it showed.** One client raised `a` and then `b`. With no fault, 26 of 21,448 `MGET a b` showed `b` above `a`. `EXISTS` could miss a token that passed from one key to another.

**Cause.** Each shard was read at a moment of its own.

**Fix and cost.** See [Reading several shards at one moment](../one-moment.md).

**Tests.** `TestAReadOfSeveralShardsShowsOneMoment`, `TestAKeyThatCameAndWentBetweenTwoRoundsIsNoticed` and `TestMGetOnARealClusterShowsOnlyStatesThatExisted`.
