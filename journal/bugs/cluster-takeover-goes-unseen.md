# An import missed the takeover of every primary of a Redis Cluster

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** The primaries were cut off together, and their replicas ran `CLUSTER FAILOVER TAKEOVER`. The import exited with 0, and lacked the later writes.

**Cause.** In a cluster only the other primaries were asked, and they had been replaced too.

**Fix.** Each primary of a cluster has the witnesses that a lone one has: its replicas must acknowledge its last write. At the start it must have all the replicas that its cluster lists, unless the operator gives `--from-is-primary`.

**Cost.** A cluster's replica that dies during an import makes it end with `do not cut over yet`.

**Test.** `TestATakeoverOfEveryPrimaryIsNoticed`.
