# An etcd that Cascade shares can fill up, and failovers then stop

Status: open.

This is the price of [leaving other programs their history](planner-compacts-others-history.md). A compaction is of all keys, so the planner makes none in an etcd in which another program has written. Without `--auto-compaction-retention`, that etcd reaches its quota and refuses every change of a sync set. Nothing is lost.
`status` says that the store is out of space, and the planner logs what to do.

etcd cannot compact one prefix. Compacting all keys was the earlier behaviour, and it broke the other program's watches.

`TestThePlannerRelievesAFullEtcdThatItShares` shows it, and is expected to fail.
