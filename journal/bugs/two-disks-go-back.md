# Two members that go back together can lose what no witness has

Status: fixed for restored volumes. A member that is resumed from its memory is [caught if anything shows that](member-resumed-from-memory.md).

A recovery now [hears every member, or has a proof](../whole-disks.md), which also says what the second case needs. The argument below took it as fixed that two members must go on after a loss of power.

This is what is left of [a wider loss](k1-disk-rollback.md). Two members' volumes are restored in place, and they start while the intact third is down. If the followers and the store
know of no later commit, they take over. Those lack the shard's last second, and any time in which the primary reached neither half of the followers nor the store.

A secondary that is resumed from a snapshot of its memory, while both other members are down, is in the same place, since it has not restarted. It resigns if the store or a recruit
shows it a commit that it lacks. The simulator showed that it still lost older writes if its recruits lagged, although other followers had them. It now also heeds the witnesses of its swap,
which `TestS13AResumedMemberBelievesAWitnessThatIsAhead` checks. It does not wait for silent ones, since it cannot know that it was resumed, and P5 lets a running member go on with half of them.

No rule closes the rest and keeps the other promises. Compare two runs:

1. The members lose power at some moment, and the third never returns. P5 says that the other two must go on.
2. At that moment the members are cut from everyone else, confirm a write, and stop. Two are restored to that moment, and the third is slow to start.

The two disks, the followers and the store are the same in both, so the two go on in the second, and lose the write. The write must be confirmed, since healthy members need neither followers nor the store.
So the choice is between this loss, a wait for an operator after every power cut that costs one member, and [a fourth node's fsync before every commit](../witnesses.md#one-disk-is-not-enough).
Counters in the hardware would tell the runs apart, but a restored volume has none. Where the members stopped in order, [their record of that](shutdown-leaves-a-lone-member.md) could tell too, but its absence is just what a power cut leaves.

A second reader checked this argument. It holds, with three remarks:

- It covers members that reach nobody else, and every group of three, which must confirm writes without the store. While followers do answer, the loss of the last second is a choice.
  A commit could wait for half of them to sync, at the price of a further round trip and fsync, often across regions.
- The two runs are the same only while the third member is silent. Waiting longer for it, within P5's 10 s, would narrow the loss and close nothing. The test's third member is only 5 s late, so passing it is no proof of a fix.
- After a loss of the control store, one restored volume is enough if it goes back to before another member was dropped. That member's disk is then the second old one.

`TestS9TwoOldDisksDoNotVouchForEachOther` and the scenario `two-disk-rollback` check the fix. `TestAMemberThatIsResumedWithNoSignLosesUnwitnessedWrites` shows what is left.
