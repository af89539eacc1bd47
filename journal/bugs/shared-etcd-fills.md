# An etcd that Cascade shares can fill up, and failovers then stop

Status: open.

This is the price of [leaving other programs their history](planner-compacts-others-history.md). A compaction is of all keys, so the planner makes none in an etcd in which another program has written. Without `--auto-compaction-retention`, that etcd reaches its quota and refuses every change of a sync set. Nothing is lost.
`status` says that the store is out of space, and the planner logs what to do.

**Why no fix keeps both.** Each write adds a revision, a deletion too, and only a compaction frees any. etcd's request for one has a revision and no range of keys, and afterwards it refuses every read and watch below that revision, of any key.
So Cascade cannot free what it has written since another program's first write without taking that program's history too, which nothing could bring back. Compacting all keys was the earlier behaviour, and it broke the other program's watches.
Nor would it help to write less. The quota is one for all keys, so the other program's history alone can reach it, and etcd then refuses every put and every new lease.
Only the etcd's owner knows how much history is needed.

`TestThePlannerRelievesAFullEtcdThatItShares` shows it, and is expected to fail.
