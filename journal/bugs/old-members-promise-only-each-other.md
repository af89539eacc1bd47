# Control members from before two changes of membership promise only each other

Status: fixed.

**Found by** writing [the check-in's argument](../check-in-before-voting.md), and shown with five real members in one process. `6e8a7280` has [a wider form](restored-member-votes-too-early.md).

**How it shows.** A store grows from three members to five. The first three store a swap while the new two are behind. Two of the first are then restored in place from before the growth, and the third is cut off on its peer port.
The restored two are a majority of their old list, so they start on each other's promise. They elect a new member, and stall before they record their restart. The third still answers the roll call, so the same epoch is given out again.
By reading, the same holds for one restored member beside one that has since been replaced, which is two changes too, and for a member from when the store had no other.

**Cause.** A roll call needs a majority of the present voters. That overlaps a majority of an old list only if the two differ by one voter.

**Fix.** A member that starts without a commit draws [a debt, which travels ahead of Raft's messages](../debts-travel-with-raft.md). So the leader that it elects records a restart before any swap, whatever list the member had. That page has the argument and the other options.
The fix needs feature level 5. While the level is held at 4, start a restored control member with an empty folder.

**Test.** `TestMembersFromBeforeTheStoreGrewCannotVoteASwapAwayUnnoticed`.
