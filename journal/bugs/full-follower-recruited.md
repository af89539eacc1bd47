# Two members with room recruited a full follower

Status: fixed.

The tester who followed up leads killed a secondary in a cluster whose only follower had a full disk. The follower was recruited, and from then on the shard took only deletes.

A joiner's room was looked at only when the set already had three sound members.

Members that all have room now rule a full joiner out, and look further. They take it only if they could commit nothing without it, since reads and deletes are better than nothing.

Such a shard confirms writes on two disks until the follower has room, as S12 always said.

`TestS12MembersWithRoomRecruitNoFullFollower` shows it.
