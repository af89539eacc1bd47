# A full third disk stayed after the dead node was removed

Status: fixed.

**Found by** the tester of full disks.

**How it showed.** A secondary of four hosts died, and a full follower joined as a last resort. The dead node was removed, which left three hosts, two of them with room. Every put was still refused, without end.

**Cause.** The full follower was let in because writes needed a third disk. Nothing looked at it again when that need ended.

**Fix.** The primary notes each full member that writes cannot do without, as a third disk or a second region. Once they can, it drops that member if the others have room. The node joins again when it has room itself.

**Cost.** Writes are then on two disks, as on any three hosts with one out of use. If the primary changes in the moment between the removal and the swap, its successor keeps the member, like any full one of three hosts.

**Test.** `TestS12AFullThirdDiskLeavesOnceTwoAreEnough` in `internal/lab/sim`.
