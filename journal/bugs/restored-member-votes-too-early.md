# A restored control member votes before it has recorded its restart

Status: fixed.

**Found by** reading the roll call, and then shown with three real members in one process, in three runs of three.

**How it shows.** Two control members store a swap while the third is behind. One of the two is restored in place from a snapshot, and the other is cut off on its peer port.
The restored one elects the third, and stalls before it records its restart. The member that is cut off still answers the roll call, so the new leader gives the same epoch out again, and no node is asked to vouch.
By reading, the same follows if the restored member dies just after its vote, and the other then returns without a restart.
A shard gets two primaries only if every node that saw the first swap stays away from the store meanwhile, as [when the store is resumed](store-goes-back-unnoticed.md).

**Cause.** A restart is recorded through Raft, so the member must vote first. The roll call takes it that the majority which answers is the one that has elected the leader.
Its comparison of keys finds nothing until the leader has written something else, because the leader's history is a prefix of the other member's.

**Tried.** A restarted member was kept from each peer in Raft until it had told that one, on the port for nodes, to record a restart before it served again. The test then showed no loss in three runs of three.
But 4 of the package's 142 tests failed: those of members that have moved, that cannot reach each other on those ports, or that have gone back together. It was not kept.
Nor would it close the bug with five members. The restored one and the leader that it has told can both die, after that leader has replaced the swap in the others' logs.

**Fix.** A restarted member [checks in with the others](../check-in-before-voting.md) before it votes. That page has the argument, and what it leaves out.

**Cost.** A member that the others need for a quorum starts up to 3 s later.

**Test.** `TestRestoredMembersCannotVoteASwapAwayUnnoticed`, with three members and with five.
