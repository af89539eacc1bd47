# Followers with full disks kept a sound follower stale for minutes

Status: fixed.

**Found by** the tester of the fixes to sync sets and storage.

**How it showed.** Beside two followers that had paused for room, an emptied follower of 86 shards took over 90 s to serve, and copied most shards twice. [The patches of full followers](k25-full-follower-misses-deletes.md) made that over 140 s.

**Causes.** A paused copy still gave its stale snapshot and took children, who then waited for it. And each patch that did not fit kept one of its donor's four places for 2 s.

**Fix.** A copy that has paused for room takes no children and gives no snapshots. A receiver that runs out of room frees the donor's place, by resuming past the last key, which released donors understand.
An exhausted node tries one shard at a time, and about one a second. The same follower now serves after 1.4 s, with one snapshot for each shard.

**Cost.** A full follower with 86 shards takes a minute and a half or more to learn of deletes.

**Tests.** `TestFollowersWithoutRoomHoldNoSoundOneBack` and `TestAReceiverWithoutRoomFreesTheDonorsPlace`.
