# A rebuild took too few silent nodes for harmless after an excuse

Status: fixed.

**Found by** a third reading of [the argument for excusing](../what-a-recovery-waits-for.md#excusing-a-silent-node), and then played in the simulator. No release has it.

**How it showed.** Four nodes of nine are excused. Their excuses end as two more nodes come, and two members are cut off before they store the new witnesses. The third goes on with two old followers and the two new nodes, and confirms a write.
Those five lose power, the member's disk is restored, and the control store is lost. The rebuild goes by the old layout, takes two silent followers of nine for too few to have witnessed a swap, and drops the write without asking.

**Cause.** The rebuild counted among the holders, and the swap among the witnesses. To bridge that, a swap also needs half of the witnesses and the nodes that are *still* excused. But no layout shows who *was* excused.

**Fix.** A copy tells the rebuild the witnesses that it has read for its config, and the rebuild counts among those. The rule needs a member that has run on in any case, and members read that list ahead of any need. If none has, the holders stand in as before.
Dead followers that were excused now also need no `--accept-loss`, however many they are.

**Why no seed found it.** A disk that the simulator restores keeps its node's newest layout, which named the new nodes. The story puts the layout back too.

**Tests.** `TestS10ARebuildCountsAmongTheWitnessesOfTheLastConfig` and `TestARebuildCountsAmongTheWitnessesThatAMemberHasRead`.
