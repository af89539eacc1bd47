# A node refused tags although some shards were healthy

Status: fixed.

**Found by** the tester of [the fix for two nodes with old tags](two-nodes-give-old-home-tags.md), which caused it, on real processes. No release had it.

**How it showed.** The control store was down, and one node of four restarted. Five of 16 shards took writes, but the node refused its first `CS.TAG` after six restarts of eight.

**Cause.** It drew one shard, and gave up if that shard's primary could not confirm that it led.

**Fix.** It tries every shard in a random order, a further one every 20 ms, until one confirms or the timeout ends. One try for each primary would not do, since a node can lead both healthy shards and others.
The tries overlap, so that a silent node does not use up the timeout. In the same case, none of eight first tags was refused, and the slowest took 0.22 s.

**Cost.** With no healthy shard, a refusal takes 20 ms for each shard, up to the timeout. A client's check of its layout can then wait 2 s.
That is time for a hundred shards, so where very few of many are healthy, one check can still miss them all.

**Test.** `TestOneHealthyShardIsEnoughForTheFirstTagWithoutTheStore`, which failed in five runs of five without the fix.
