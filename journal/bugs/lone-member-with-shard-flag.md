# `recover --shard` failed after it had let a lone member go on

Status: fixed.

**Found by** the second tester of the erasing fixes.

**How it showed.** The shard recovered, and the command exited with "needs no recovery". Without the two flags it showed both the lone member and a promotion for one shard.

**Cause.** The step that proposes promotions did not know which shards the step before it had dealt with.

**Fix.** It knows them. It proposes nothing for them in a dry run, and their recovery is no error.

**Cost.** None.

**Test.** `TestOneShardGoesOnWithoutAMemberAfterALossOfPower`.
