# A rebuilt store remembers the default number of shards

Status: open.

**Found by** the tester of operations.

**How it shows.** A cluster has 16 shards, as `6e8a7280` made by default, and its control members run without `--shards`. The store is lost and rebuilt. The cluster keeps its 16 shards and its data, but a member that is given the true `--shards 16` exits with `this cluster was made with --shards 256, not 16`.

**Cause.** `planner.settle` puts the default in the emptied store. `Client.Reset` writes the nodes' shape only if no spec is stored.

**A fix to try.** Let `Reset` always put the layout's number of shards into the stored spec.

**Test.** `TestARebuiltStoreKeepsTheClustersNumberOfShards`, which is expected to fail.
