# A secure gateway failed watches whose keys were untouched

Status: fixed from feature level 4.

**Found by** the tester of guards. The design review found the three other searches.

**How it showed.** A client watched an absent key, and another deleted 70,000 other keys of the shard. `EXEC` gave nil through a secure gateway, and committed through a node.
A linearizable `MGET` of busy shards got `OVERLOADED` there too, and a gateway with a read-only token answered a watched transaction of reads with `NOPERM`.

**Cause.** Four places searched the log by following the whole shard, which needs the admin token. Each took the refusal for a change. The watched reads were tested by a write.

**Fix.** The new request `Trace` gives the changes of named keys only, and `searchLog` is the one search that uses it. A gateway that may not write tests its watches by reads. A refusal other than a trimmed log now reaches the caller.

Two other ways were rejected. The admin token would let a gateway read every key. A tag's feed skips what a deletion of the tag has erased, so `EXEC` would commit after its key was created and erased.
A trace cannot skip that, so it leaves out values, except those of the last 5 s, which a cut needs and a read could have shown.

**Cost.** It needs feature level 4, and until then a secure gateway answers as before. A gateway's reads of absent keys no longer share one search.

**Tests.** `TestASecureGatewayJudgesAWatchAsANodeDoes`, `TestASecureGatewayReadsBusyKeysFromAfar` and `TestATraceShowsNoOtherKeyAndNoOldValue`.
