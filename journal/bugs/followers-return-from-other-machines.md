# Followers that return from other machines vouch for a restored store

Status: a limit that [no store survives](../../docs/guarantees.md#what-no-store-survives).

This is what is left of [a wider loss](left-folders-vouch-for-a-restored-store.md), and was found by reading its fix. It shows in the simulator, and on real processes whose second runs had a shared memory of their own.

**How it shows.** The control store is saved, and two followers then run from other folders on other machines, while their first machines stay up. Two members die, and the third seats those followers and confirms a write.
It dies too, the store is restored, and the followers start from their first folders. The two old members go on without the write.
The other folders need not be on other machines, if their runs [cannot reach the first notes](../../docs/recovery.md#after-a-loss-of-power), as in other containers or as another user, or begin while the first processes still exist.
The argument below covers runs that share no memory. For the other forms on one machine, see [what was weighed](other-note-place.md).

**No rule closes it.** These two runs must both go on, and they share no disk and no memory.

| Run | Who goes on | Why it must |
|---|---|---|
| Two members and both followers die, and the followers return with empty folders on new machines. | The third member, with those. | An intact member recruits empty nodes, as `TestP5HoldsWhenOnlyEmptyNodesAreLeft` requires. |
| The processes of all five nodes and of the store are killed, and one member stays away. | The other four, whose notes prove their disks whole. | A kill loses nothing, so it waits for no dead node (S9). |

Play the first, and then restore the store and start the first folders. Those nodes and the store have the same bytes, clocks and messages as in the second. So any fix stops one of the two in runs where nothing went back.

**Test.** `TestFollowersThatReturnFromOtherMachinesVouchForARestoredStore` is expected to fail. It also requires that the same story does no harm once the notes are voided.
`TestARunInAnotherContainerVoidsANote` is expected to fail too.
