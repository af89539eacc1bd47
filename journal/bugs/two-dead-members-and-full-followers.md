# Two dead members and full followers stopped reads and deletes

Status: fixed.

**Found by** the tester of the fixes for full disks, on real processes.

**How it showed.** Two members of five or six nodes were killed while every follower was full, with 7 of 64 MiB free. No node answered a read 35 s later, or a delete 45 s later. Nothing was lost, and the shard went on about 1 s after the followers got room.
It showed in 12 runs of 12, two of them on `c8817e44`, so [the fix for full joiners](full-joiner-is-sent-its-backlog.md) did not cause it. That one changed when a joiner tells of its disk, and left the primary's decision alone.

**Cause.** A lone primary takes a full joiner once its search has failed. When that joiner is ready, it waits for a second one, and the search for the second begins afresh.
`tooFull` then judged the first joiner by the new search, which had not failed yet, and dismissed it. So everything started over. With one follower, the new search failed at once, which hid the mistake.

**Fix.** A lone primary keeps the joiner for which it is seeking a second. The tester's trial kept it beside any members. The fix is narrower, so that a full joiner is judged again if a member comes back meanwhile.
The tester's script now passes in 3 runs of 3. Followers that are all exhausted [still stop the shard](exhausted-followers-replace-no-member.md), for another reason.

**Cost.** A first joiner whose disk fills during that wait is kept too, and is then replaced as any full member is.

**Test.** `TestFullFollowersTakeThePlacesOfTwoDeadMembers` in the simulator.
