# A cluster client's later write can pass an earlier one when the owner changes

Status: open. [The manual](../../docs/redis.md#what-stock-clients-do-to-themselves) lists it.

**Found by** the tester of clients.

**How it shows.** In three regions, ioredis sent `SET k first`, and 20 ms later `SET k second`, without waiting for the reply. While a follower was drained and undrained, 24 to 31 of about 25,000 keys ended at `first`, with no error.

**Cause.** The client renewed its map between the two. The first write waited at the old owner behind a commit, and the second started at once on the new one. Order is kept only within a connection.

The same happens when ioredis sends commands again. A lone read that gets `MOVED` can be passed by a later write, and after a closed connection one key's commands go to different nodes.

**Tried.** A build held a connection's first write to each shard for 400 ms. No key of 28,000 then ended at `first`. It was not kept. A node cannot tell when a client will take a new map, so every
connection pays for each shard, and so do the commands behind that write. And no length is enough, since the old owner may be paused, or have seconds of that client's commands in hand.

**Why no node can order them.** The new owner gets the same bytes as from a client that has nothing under way elsewhere, and must serve that one although the old owner is silent.
The old owner, when it gets to its write, cannot tell it from another client's, which was sent later and must run. Nothing names a client on both connections.

**Fix to build.** That argument rules out ordering the two, but not refusing the first. A node that is not the owner can make its write conditional on the key being unwritten since the write can have arrived.
The tester of known bugs tried that for plain puts: none of 56,811 keys was wrong, against about 85, and there were 90 errors. It needs [the same new condition](held-attempt-lands-later.md) as a write that was given up.
As tried, it also fails the writes of a client with an old map to any key that others write, and a drain is promised to fail no request. That has to be solved first.

Wait for a write's reply before the next write to its key, or send both in one pipeline or transaction.

**Test.** `TestWritesToTwoOwnersHaveNoOrderUnlessOneWaits`, which is expected to fail.
