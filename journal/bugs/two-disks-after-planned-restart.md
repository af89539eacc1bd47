# Old news of a follower cost the third disk

Status: fixed.

The tester who followed up leads restarted a follower with SIGTERM, and killed a secondary ten seconds later. Some 180 writes were confirmed on two disks beside the healthy follower.
A random run of the simulator had met the same with a ping that was left over from a follower's last outage.

A node remembered that a peer was leaving, or had not answered, until it next heard from it. A follower has no reason to talk to the primary, so the search for a recruit
took that for today's news and gave up in its first step.

Both now count for two seconds only: a peer is leaving if it has lately been heard, and lost if it has lately been asked. That costs nothing.

`TestS12AFollowerThatOnceLeftIsStillTheThirdDisk`, `TestAPeerIsNotLeavingOnOldEvidence` and `TestAPeerIsNotLostOnOldEvidence` show it.
