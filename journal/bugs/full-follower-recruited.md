# Two members with room recruited a full follower

Status: fixed where two disks are enough. On four hosts or more, [a write now needs three](two-hosts-take-no-writes.md).

The tester who followed up leads killed a secondary in a cluster whose only follower had a full disk. The follower was recruited, and from then on the shard took only deletes.

A joiner's room was looked at only when the set already had three sound members.

Members that all have room now rule a full joiner out, and look further. They take it only if they could commit nothing without it, since reads and deletes are better than nothing.

So the tester's own case again takes only reads and deletes, until the follower has room or the dead node is removed. After that removal, the shard confirms writes on two disks.

`TestS12MembersWithRoomRecruitNoFullFollower` shows it.
