# Two starved members keep their seats

Status: open.

**Found** on separate machines. One group shed most of its writes for minutes. Its primary and its far secondary were short of processor time, and the near secondary was well. The primary never handed over.

**Cause.** A member [counts as busy when both others answer it late](../busy-members.md). So the calm one said that it was busy, and the primary found no calm successor.

**What is fixed.** A member whose two fellows both say that they are busy pings three followers. If, after 3 s, one of those is under a quarter as late, the member counts only that lateness as its own.
A member that reads its connections late sees the followers late too, so members that are all overloaded still wait for each other. In the simulator the primary now hands over within 45 s under 100 seeds of 100, against 0 of 10 before. That has not run on real machines.

**What is left.**

- The new primary keeps both starved secondaries, for at least 30 s under every seed, so commits still wait for them. A member is slow only beside the slowest other one, which is the likely cause.
- A shard with no follower has nobody to ask, and its primary stays.
- The plan returns the shards to a machine that is calm only while it has none. Each return within the memory of the last waits twice as long, but each costs another 40 s.

**Sooner than 40 s?** Lateness cannot tell a machine's neighbours from a burst of requests, which would follow the shards. The [time that threads wait for a processor](../full-machines.md) might, but a burst raises that too on a machine with several nodes of one group.
The protocol does not get that figure, and the simulator has no model of it. So the wait is as it was.

**Test.** `TestTwoStarvedMembersLeaveTheShardsToTheCalmOne` must pass as far as the handover, and is expected to fail in the rest.
