# A step of the wall clocks as the primary died stranded a shard

Status: open. [`--no-snapshot-restores`](../what-a-recovery-waits-for.md#without-restores) ends the wait.

**Found by** the tester of the protocol's fixes, on real processes.

**How it showed.** Of five nodes, the primary stopped, and the others' wall clocks stepped 3 s ahead. The shard served nothing until the primary returned or a loss was accepted.

**Cause.** The fix for [a resumed member](member-resumed-from-memory.md) took every such step for an absence. Both secondaries were in doubt, so neither could clear the other.

**What was tried.** The doubt ended if two other hosts had timed the member since before its last proof, and showed no stop for 2 s. Such a failover then took 2.1 s.
A second reader showed that this loses confirmed writes if the member and those hosts are resumed from snapshots together, as a whole cluster would be. It also let a member lead although another reported a longer log. A loss is worse than a wait, so it was undone.

**The wait is forced.** In one run the primary dies, and the secondaries' wall clocks are set ahead. In another, all other machines and the store are saved at that moment, a write is confirmed, and the primary dies. The saved machines are resumed, and the secondaries' clocks are the first to be put right. Every machine that answers has the same state, clocks and messages in both, so the store's clock is no witness either. In the second run the primary is an intact member, so P1 forbids going on. `TestS19ASetClockMayBeTheOnlySignOfAResume` plays that run.

Only a hypervisor's generation counter differs between the two. A machine that has one could ignore its wall clock, but that device has not been tried here.

**Test.** `TestAShardOutlivesAStepOfItsClocksAsThePrimaryDies` is expected to fail.
