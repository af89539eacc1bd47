# A step of the wall clocks as the primary died stranded a shard

Status: fixed where a third host answers. [The case of two hosts](clock-step-strands-two-hosts.md) is open.

**Found by** the tester of the protocol's fixes, on real processes.

**How it showed.** Of five nodes, the primary stopped, and the others' wall clocks stepped 3 s ahead. The shard served nothing until the primary returned or a loss was accepted.

**Cause.** The fix for [a resumed member](member-resumed-from-memory.md) took every such step for an absence. Both secondaries were in doubt, so neither could clear the other.

**Fix.** A resumed machine's monotonic clock has lost time, and that of a machine whose wall clock was set has not. So the doubt ends if two other hosts have timed the member since before its last proof, and for 2 s no node has shown a stop. The word of a hypervisor, or a suspend, cannot be refuted in this way. One host would not do, since it may be the other resumed member.

**Cost.** Such a failover takes 2.1 s, against 0.8 s with no step. If both secondaries and every node that answers them are resumed together, and no hypervisor tells, that now passes for a step, like [a resume with no sign](resumed-with-no-sign.md).

**Tests.** `TestS19OtherHostsShowThatAWallClockWasOnlySet`, `TestS19TwoMembersThatWereAwayTogetherDoNotClearEachOther` and `TestASuspendIsAnAbsenceAndAStepOfTheWallClockIsNot`.
