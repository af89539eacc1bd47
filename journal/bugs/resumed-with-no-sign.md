# A member that is resumed with no sign of it drops its last writes

Status: a limit that [no store survives](../../docs/guarantees.md#what-no-store-survives).

This is what is left of [a wider loss](member-resumed-from-memory.md). A member's machine is resumed from a snapshot of its memory while both other members are down. It has no generation counter, and its clocks either all stay behind or all leap together. It takes over, and drops the writes that no answering witness has.

**No rule closes it.** Two things are promised: well members confirm writes with no store and no follower in reach, and a lone running member takes over. In one run, the other two members are destroyed at some moment. In another, the three are cut off at that moment, and one is saved. They confirm a write, the other two stop, the saved one is resumed, and the cut heals. Let its process be paused for as long in the first run. It, the followers and the store then have the same state, clocks and messages in both. It must go on in the first, so it drops the write in the second.

Giving up the first promise [was built](../witnesses.md#one-disk-is-not-enough), and still lost 102 writes. Only a fourth node's fsync in every commit, or no takeover by a lone member, would close it.

`TestAMemberThatIsResumedWithNoSignLosesUnwitnessedWrites` is expected to fail.
