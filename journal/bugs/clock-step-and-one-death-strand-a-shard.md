# A step of the wall clocks as the primary died stranded a shard

Status: open.

**Found by** the tester of the protocol's fixes, on real processes.

**How it showed.** Of five nodes, the primary stopped, and the others' wall clocks stepped 3 s ahead. The shard served nothing until the primary returned or a loss was accepted.

**Cause.** The fix for [a resumed member](member-resumed-from-memory.md) took every such step for an absence. Both secondaries were in doubt, so neither could clear the other.

**What was tried.** The doubt ended if two other hosts had timed the member since before its last proof, and showed no stop for 2 s. Such a failover then took 2.1 s.
A second reader showed that this loses confirmed writes if the member and those hosts are resumed from snapshots together, as a whole cluster would be. It also let a member lead although another reported a longer log. A loss is worse than a wait, so it was undone.
The control store's clock could be the witness. That was not tried.

**Test.** `TestAShardOutlivesAStepOfItsClocksAsThePrimaryDies` is expected to fail.
