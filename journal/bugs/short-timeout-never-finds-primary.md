# A client with a short timeout kept writing to a frozen primary

Status: fixed.

The tester of the Go client wrote with a timeout of 200 ms, from a region with no follower. Some shards still failed 45 s after the primary froze.

Only a call that had been open for 250 ms looked for a new primary, and only for its own shard.

A write that ends unanswered now leaves a debt, and the router's [search](../finding-the-way.md) runs while there is one. It costs a few questions after a call that was merely cancelled.

`TestADirectWriterWithAShortTimeoutLeavesAFrozenPrimary` shows it.
