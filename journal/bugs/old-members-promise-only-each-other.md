# Control members from before two changes of membership promise only each other

Status: open.

**Found by** writing [the check-in's argument](../check-in-before-voting.md), and shown with five real members in one process. `6e8a7280` has [a wider form](restored-member-votes-too-early.md).

**How it shows.** A store grows from three members to five. The first three store a swap while the new two are behind. Two of the first are then restored in place from before the growth, and the third is cut off on its peer port.
The restored two are a majority of their old list, so they start on each other's promise. They elect a new member, and stall before they record their restart. The third still answers the roll call, so the same epoch is given out again.
By reading, the same holds for one restored member beside one that has since been replaced, which is two changes too, and for a member from when the store had no other.

**Cause.** A roll call needs a majority of the present voters. That overlaps a majority of an old list only if the two differ by one voter.

**Options.** None is built. Waiting some seconds for more answers narrows the bug, but the candidate may return just after that.
Closing it takes a member that votes only for a candidate whose list has promised. etcd has no hook for that, and [keeping a member from its peers](restored-member-votes-too-early.md) broke members that had moved.

**What to do.** Start a restored control member with an empty folder, and delete the snapshots of control members after a change of membership.

**Test.** `TestMembersFromBeforeTheStoreGrewCannotVoteASwapAwayUnnoticed`.
