# An order from an older `cascade` withdrew `one-region allow`

Status: ended. Programs of those releases can no longer run in a cluster, and the feature level has replaced the rules about them.

**Found by** the tester of backups and upgrades.

**How it showed.** After `cascade rebalance pause` with the binary of `99a3844`, the loss of a region stopped every shard.

**Cause.** A command reads the layout, changes it and stores it whole, without the fields that it does not know.

**Fix.** Those fields are also kept under a key of their own, and the planner or the next order puts them back. Keeping the old writer out would have been cleaner. But it tests only the layout's version, and any value that it cannot read would stop the old nodes too.

**Cost.** The order is missing until the planner's next round, a quarter of a second. Each order makes one more small read.

**Test.** `TestUpgradeFromEachReleaseFailsNoRequest`.
