# After a failover, a far standby repeated the backlog of every shard

Status: fixed.

**Found by** the tester of [the fix for slow failovers](one-fault-outlasts-a-proof.md), which caused it, as a lead. It was shown only in the simulator.

**How it showed.** A region was cut off for 3 s while the primary of 16 shards died. It then imported 1.5 to 2.4 times the stream, against 1.3 to 1.8 without that fix. No answer was wrong.

**Cause.** Each shard could take 256 entries from its standby, although their sum is a backlog.

**Fix.** Across regions the shards share the 256, as they do when a child attaches. The figures are then those from before.

**Cost.** With many shards, that fix helps only where the standby is in the same region.

**Test.** `TestT8ShardsShareWhatAFarStandbySendsAfterAFailover`.
