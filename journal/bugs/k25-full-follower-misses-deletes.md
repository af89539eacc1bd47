# A follower with a full disk never gets the deletes that would free it

Status: open.

**Found by** the review of the journal, which admitted it.

**How it shows.** Its feed pauses at a put that it has no room for. The keys are deleted later, but it stays stale until it is given room.

**Cause.** A follower takes entries only in order.

**What is left.** It would have to skip the puts by way of a snapshot. Two ways were examined, and neither was built.

- It could drop its copy first. That is [not safe for a witness](follower-needs-room-twice.md).
- It could take a patch, which keeps the copy and needs room only for what differs. But a patch starts with a flush, and a follower takes entries far into the reserve that its flush needs.
  In the test a flush had to wait for room, and the feed stopped with 3 MiB free against a reserve of 47. The follower also cannot tell that keys were deleted, so every full follower would download
  its shards again and again to find out. A donor's size on disk is no sign of it, since that shrinks only at a compaction.

A fix needs a feed that pauses while a flush still fits, and an offer that says how much has been deleted.

**Test.** `TestAFullFollowerGetsTheDeletesThatWouldFreeIt`.

The scenario `all-disks-full` has met it once, when the node that it restarts with no room ran out altogether. Such a run counts as this bug if that node alone is full and unfed, and every other check holds. The logs do not show at which entry it stopped. [An earlier fix](follower-spends-last-room.md) had the same symptom, and may only have made it rarer.
