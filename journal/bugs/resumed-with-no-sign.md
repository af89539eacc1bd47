# A member that is resumed with no sign of it drops its last writes

Status: open, and [beyond the fault model](../../docs/guarantees.md#what-goes-undetected).

This is what is left of [a wider loss](member-resumed-from-memory.md). A member's machine is resumed from a snapshot of its memory while both other members are down. It has no generation counter, and its clocks either all stay behind or all leap together. It takes over, and drops the writes that no answering witness has.

It has the same state, clocks and messages as a member whose process was only paused, which P5 requires to go on. Only a fourth node's fsync in every commit, or no takeover by a lone member, would close it.

`TestAMemberThatIsResumedWithNoSignLosesUnwitnessedWrites` is expected to fail.
