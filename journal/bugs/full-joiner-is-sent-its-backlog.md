# A full follower was sent its whole backlog as a joiner

Status: fixed where the primary can do without it.

**Found by** the work on [a full follower](full-follower-keeps-deleted-space.md), on real processes.

**How it showed.** A follower of 256 shards had paused for lack of room, while its sync sets were changing on busy cores. With 7 MB free it took over 6 MB in two seconds. Its flush then found no room, and waited for good.
That was in 2 runs of 24. Their logs do not say who sent the entries, so the cause was found in the code, and shown in the simulator.

**Cause.** A primary that invites a follower sends all that it lacks as soon as the first append is rejected, and a joiner takes it whatever its room. Only an [exhausted follower](k25-full-follower-misses-deletes.md) told of its disk before that. A follower also pauses while it is only full.

**Fix.** Any joiner whose disk is not ample tells of it first. The primary then decides as it would have at the first acknowledgement.

**Cost.** It takes one more message for each such rejection.

**Test.** `TestAFullFollowerThatHasPausedIsNotFedAsAJoinerInVain` in the simulator.
