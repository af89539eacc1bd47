# In a cluster of only members, a crowd was let in at ten clients a second

Status: fixed.

A member that a forwarder has reached [lets in only ten spare clients a second](../crowd-on-the-members.md), since the others could use that forwarder. A dial is spare if its client is in another node's line.
But members forward too, and ask each other how the primary fares. So with no follower at all, a crowd in the line of a member that had restarted while cut off had no way but those ten places.
That would break P5 from about a hundred clients. It was found by reading the rule, and the test shows the limit, not the whole outage.

Only a forwarder outside the sync set counts now.

Test: `TestAMemberThatOnlyMembersForwardToTakesAWholeCrowd`, which failed before.
