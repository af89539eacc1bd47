# A pooled write could run out of another connection's time

Status: fixed.

**Found by** the tester of the gateway, from the code. It was not seen on a cluster.

**Cause.** Under load, several connections' writes share a log entry, which runs under the deadline of the first. That one may have spent most of its time behind a transaction's claim or a connection that had hung up. The others would then get `UNKNOWN` in a failover that their own `--timeout` outlasts.

**Fix.** A write that has used over a tenth of its time goes alone.

**Cost.** One more log entry for each such write.

**Test.** `TestAWriteThatHasWaitedOpensNoPooledEntry`.
