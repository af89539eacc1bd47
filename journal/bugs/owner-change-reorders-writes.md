# A cluster client's later write passed an earlier one when the owner changed

Status: fixed from feature level 4, but for [an owner that stands still](silent-owner-reorders-writes.md).

**Found by** the tester of clients.

**How it showed.** ioredis sent `SET k first`, and 20 ms later `SET k second`, without waiting for the reply. Commits took 60 ms. While a follower was drained and undrained ten times, 82 of 62,673 keys ended at `first`, with no error.

**Cause.** The client renewed its map between the two. The first write waited at the old owner behind a commit, and the second started at once on the new one. Order was kept only within a connection.

**Fix.** A connection's first write to a shard that has changed hands [waits for the former owners](../changes-of-owner.md). The same run then left none of 63,192 keys wrong, with no error.

**Cost.** That wait, once for each connection and shard, for a minute after the change or for as long as clients use old maps. A former owner looks at all its cluster connections for each such request. `CLUSTER SLOTS` waits until a change of owners is 0.3 s old.

**Tests.** `TestAKeysWritesKeepTheirOrderWhenItsOwnerChanges` and `TestOwnersThatSucceedEachOtherDoNotWaitInACircle`.
