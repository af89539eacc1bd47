# A secondary with a slow link came back for good

Status: fixed.

The testers of the sync set and of histories each slowed one secondary's link by some hundred milliseconds. It was evicted, and a minute later it got its planned seat back.
Every write then waited for it, and it was never evicted again.

A member's delay was measured net of its own shortest round trip, which is remembered for a minute at most. After that the slow link counted as usual.

Distance now excuses at most one and a half times the best round trip to the member's region. A planned node returns only if its link is as good as that of the member whose seat it takes.
Recruits with slow links come last, and none replaces a slow member unless it would halve the delay.

Each member pings one more follower every ten seconds, to have something to compare with. Where one region's name covers distant machines, the farther ones may never get their planned seats.

`TestANodeWithASlowLinkGetsItsSeatBackOnlyOnceItIsQuick`, `TestARecruitWithASlowLinkComesLast` and `TestASlowLinkIsNotExchangedForAnother` show it.
