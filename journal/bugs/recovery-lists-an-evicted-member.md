# A recovery can list a member that a forgotten swap evicted

Status: open.

**Found by** a story for [a wider loss](rollback-past-a-killed-member.md), under 1 seed of 30. It has been shown only in the simulator, and only as a broken invariant.

**How it shows.** A primary evicts a member, confirms a write of the epoch before, and loses power before any other disk shows the new epoch. It is restored with the control store. The shard rightly recovers with the longest log, but its first config lists the old members, and the evicted one lacks that write. Were the new primary lost before its next swap, that member could go on without the write.

**Options.** Neither was built. Leaving out each member with a shorter log would need an operator whenever a new primary died in that moment after a plain loss of power. A primary that waited for every member to save the epoch would add a round trip and an fsync to each eviction.

**Test.** `TestARecoveryListsNoMemberThatAForgottenSwapEvicted` is expected to fail.
