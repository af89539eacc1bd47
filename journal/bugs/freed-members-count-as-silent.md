# After an upgrade, `recover` asked for `--accept-loss` although every node had its disk

Status: fixed.

**Found by** the second tester of the erasing fixes.

**How it showed.** Shards had moved between nodes of 7647529 while an upgraded follower was down. The store was then lost, and every node returned. `recover` said that a write could be on the first members alone, which had freed those shards properly.

**Cause.** The earlier release saved no seats, so the follower's old config passed for the last. A member of that config which answered without a copy counted as silent, since it might have lost its disk.

**Fix.** Such a member does not count if its folder has the run that the config listed, and a log shows a later epoch. It can then only have freed its copy. Heeding the logs alone would have excused an emptied member too.

**Cost.** A node gives its runs throughout a rebuild. An earlier release gives none, so those members must be upgraded first.

**Test.** `TestMembersThatFreedAShardAreNotBlind`.
