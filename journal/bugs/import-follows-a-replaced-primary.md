# An import followed a primary that had been replaced

Status: fixed before any release.

During `import --follow` from a Valkey cluster, one primary was cut off from the others with `DEBUG DROP-CLUSTER-PACKET-FILTER`, and its replica took over and got a write.
The import still reached the old primary. It showed a lag of 0.1 s, and ended with exit code 0 and without that write.

It asked each primary only whether it still had its own slots, and one that is cut off thinks so. Now each must see all the cluster's slots where they were at the start.
A majority of the primaries takes part in a failover, so some of them know.

A planned failover and both ways of moving a slot already ended the import. A standalone source that Sentinel has replaced in the same way cannot tell, and has no neighbour to ask.

`TestAFailoverOfAnotherNodeEndsAnImport` shows it.
