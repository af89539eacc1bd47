# An import followed a primary that had been replaced

Status: fixed before any release.

During `import --follow` from a Valkey cluster, one primary was cut off from the others with `DEBUG DROP-CLUSTER-PACKET-FILTER`, and its replica took over and got a write.
The import still reached the old primary. It showed a lag of 0.1 s, and ended with exit code 0 and without that write.

It asked each primary only whether it still had its own slots, and one that is cut off thinks so. Now each must see all the cluster's slots where they were at the start.
A majority of the primaries takes part in a failover, so some of them know.

A planned failover and both ways of moving a slot already ended the import. `TestAFailoverOfAnotherNodeEndsAnImport` shows it.

## A standalone source

At first the manual only warned of this case, on the wrong belief that such a source has no neighbour to ask. With a Valkey, its replica and a Sentinel,
and a relay that dropped the bytes to the primary, the import again ended with 0 and without the new primary's write. It also went on with a source that was, or had become, a replica, however far behind.

| Evidence | Verdict |
|---|---|
| The source's `ROLE` | Kept, and it must now be a primary's. It sees only a failover in which the source takes part. |
| Each replica is listed at the last offset | Not enough. A primary lists a silent replica for 60 s, and without writers its offset moves only every 10 s. |
| **Each replica seen during the import has acknowledged that offset since the end began** | Chosen. `INFO` gives the age of the acknowledgement in whole seconds, so it costs 1 to 2 s, and no new right. It covers an operator's `REPLICAOF NO ONE` too. |
| `WAIT` | It counts replicas without naming them, and the import is one. |
| Asking each replica for its role | The import may have no route or password for it, and a primary that it cannot reach is the very case. |
| **Most Sentinels name the source's run ID as a primary** | Chosen too, since nothing else sees a failover from before the import. |

The Sentinels must be named if the source has had a replica and has run `PUBLISH`, which they do every 2 s. Asking that of every source that once had a replica would stop each second import, since the first was one.
A replica that is retired during the import makes it fail needlessly. The message says that the copy is then whole.

The tests in `internal/admin/migrate/failover_test.go` show it.
