# A control store that goes back unnoticed can give a shard two primaries

Status: a limit that [no store survives](../../docs/guarantees.md#what-no-store-survives).

**Found by** the review of the manual, which admitted it as what is left of [a wider loss](k2-own-etcd-rollback.md). It has been shown only in the simulator.

**How it shows.** Two secondaries take over while they are cut from the other nodes. The control store is then resumed from a snapshot of its memory from just before their swap, and only the other nodes reach it. The old primary wins the same epoch again, and both sides confirm writes.

**Cause.** Nodes check the store only after a recorded restart. A store that is resumed counts as restarted once its clock shows that it has lost time. That misses a loss of under 3 s, and one that a node's clock hides by having been as far ahead.

**Narrowed.** An embedded member now also records a restart when its hypervisor's generation counter changes, as [a node does](member-resumed-from-memory.md). `TestAMemberWhoseHypervisorTellsOfAResumeHasRestarted` checks that. It has not run under a real hypervisor.

**What is left.** With no such counter, or with an etcd of your own, the other nodes see just what they would if the two secondaries had died. Only a swap that waits for most of the shard's nodes would close it, and then two members could not go on alone, which P5 promises. [The journal of witnesses](../witnesses.md#a-store-that-does-not-say-that-it-went-back) has the options.

**No rule closes it.** With a store that has not restarted, P5 has two members go on with one follower, and one member go on with half of the nodes. In a group of seven those two sets can share no node. Let the first set swap and confirm a write behind a cut, and then resume the store from before that. The second set and the store have the same state, clocks and messages as if the first had died and the store had paused for that long, so they swap too. Any fix makes one of the two failovers wait in runs where nothing went back.

**Test.** `TestAStoreThatGoesBackUnnoticedGivesAnEpochOutTwice` shows it. It also requires that the same story does no harm when the restart is recorded.
