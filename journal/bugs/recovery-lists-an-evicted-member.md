# A recovery can list a member that a forgotten swap evicted

Status: fixed.

**Found by** a story for [a wider loss](rollback-past-a-killed-member.md), under 1 seed of 30. It has been shown only in the simulator, and only as a broken invariant.

**How it showed.** A primary evicts a member, confirms a write of the epoch before, and loses power before any other disk shows the new epoch. It is restored with the control store. The shard rightly recovers with the longest log, but its first config lists the old members, and the evicted one lacks that write. Were the new primary lost before its next swap, that member could go on without the write.

**Cause.** The writes that waited for the evicted member committed on the acknowledgements that the primary already had. Only its own disk had to show the new epoch.

| Option | Verdict |
|---|---|
| A recovery leaves out each member with a shorter log | It would need an operator whenever a new primary died in that moment after a plain loss of power. |
| Every member saves the epoch with its intents, and says so | It needs a new field in each acknowledgement. |
| Those writes commit only with an entry of the new epoch, as a takeover's do | Chosen. Every release reads an empty entry, so it needs no feature level. |

**Fix.** A primary that has dropped a member logs an empty entry if anything waits, and commits no write before every member has an entry of that epoch. Any one intact member then exposes the restored store.

**Cost.** The writes that are under way when a member is dropped wait for one more round trip, and the members' fsync. Each such swap takes a position.

**Tests.** `TestAMemberThatAForgottenSwapEvictedLacksNoConfirmedWrite` and `TestS10AWriteThatWaitedForAnEvictionLeavesThatEpochOnEveryMember`. Three other stories had such a write confirmed with no word to the new member. They now require that it waits, and still that the recovery keeps it.
