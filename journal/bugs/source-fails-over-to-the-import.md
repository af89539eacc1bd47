# A source took the import for a real replica

Status: fixed.

**Found by** the tester of outside systems, and the tester of the operator's tools.

**How it showed.** `FAILOVER` picked the import, and the source followed port 0 and took no writes for the 30 s that were watched. With no real replica left, `WAIT 1` and `min-replicas-to-write 1` passed ten writes, which a failover then dropped.

**Cause.** The import acknowledged the source's offset ten times as often as a replica does. Any connected replica counts for `min-replicas-to-write`.

**Fix.** It always acknowledges offset 1, at which no stream ends. Zero would not do, since that is the offset of a source that has not been written.
While the source's real replicas are too few for `min-replicas-to-write`, it hangs up, and resumes from the backlog afterwards.
Only falling silent would have counted for `min-replicas-max-lag`, and again after each reconnect. [A remainder is open](import-counts-as-a-connected-replica.md).

The tester of these fixes broke the first form of that twice. It subtracted the import from the source's count even after a pause had ended its counting, and so hung up on a healthy source.
It also hung up on a source that was fenced with `min-replicas-to-write 99`, which could then not be cut over. `TestTheImportHangsUpOnlyIfItWouldStandInForAReplica` has both.

**Cost.** The source's `SHUTDOWN` waits for the import until `shutdown-timeout`. The import sends ten `INFO` a second.

**Test.** `TestAnImportNeverPassesForAReplicaThatHasAWrite` and `TestAnImportHangsUpWhileItsSourceLacksReplicas`.
