# Followers leave a new head after a second, and come back later

Status: open.

**Found by** [the run at full size](../full-size-on-all-groups.md).

**How it shows.** The planner gives a far region a new head. Among 3,000 nodes, 16 of 29 new heads were abandoned for a while, and they caused 411 changes of parent where 227 would do.

**Cause.** `Branch.listCandidates` drops the new head's old parent before a member feeds it. It probably needs over a second to dial that member and catch up, and `route.rival` leaves a parent that is late for a second. The head also logs "its parent left the sync set", although only the ranks have changed.

**What was tried.** A trial spared a newly listed parent for 4 s. Over delayed links, 18 new heads then saw 5 and 2 departures, against 12, 27 and 13. It is not in the code. It would be better for the head to attach before its children move.

**Test.** `TestFollowersStayWithANewHeadWhileItAttaches`, which is expected to fail. It holds the members' links to the new head in place of a slow dial.
