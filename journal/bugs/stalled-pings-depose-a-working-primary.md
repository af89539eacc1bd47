# Stalled pings deposed a primary that was working

Status: fixed.

**Found by** playing every story under 100 seeds. `TestASuccessorThatLosesPacketsTooKeepsTheShard` failed under seed 97. No promise was broken.

**Cause.** The primary lost 5% of its packets, and by chance the pings of both secondaries stalled at once. Each found it silent, and they agreed. Yet both held a proof of 0.4 s ago, which showed that it had heard all members since.

**Fix.** Agreement does not count while a proof is younger than the patience, for at most a second patience. And a secondary that hears the primary again takes its agreement back, which used to last for a quarter of a second more.

**What was tried.** The first part alone moved the takeover by 0.24 s, to a moment when the other secondary had said five times that the primary was well.
With no bound on that wait, `TestAPrimaryThatLargePacketsDoNotReachIsReplaced` failed. Such a primary goes on proving, and must still be replaced.

**Cost.** That primary is replaced up to 0.6 s later. One that dies or pauses begins no more rounds, so its last proof is about as old as its silence.

**Test.** `TestS7APrimaryThatStillProvesIsNotSilent` replays that seed.
