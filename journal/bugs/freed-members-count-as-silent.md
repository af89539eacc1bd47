# After an upgrade, `recover` can ask for `--accept-loss` although every node has its disk

Status: open.

**Found by** the second tester of the erasing fixes.

**How it shows.** Shards had moved between nodes of 7647529 while an upgraded follower was down. The store was then lost, and every node returned. `recover` said that a write could be on the first members alone, which had freed those shards properly.

**Cause.** The earlier release saved no seats, so the follower's old config passes for the last. A member of that config which answers without a copy counts as silent, since it may have lost its disk.

**What is left.** Logs that show a later epoch could outrank the remembered config, but they do not say who its members were, so that needs an argument first.

**Test.** `TestMembersThatFreedAShardAreNotBlind` is expected to fail.
