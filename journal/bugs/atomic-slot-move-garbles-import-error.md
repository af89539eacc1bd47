# An atomic move of slots ended an import with the wrong reason

Status: fixed.

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** After Valkey 9's `CLUSTER MIGRATESLOTS`, `import --follow` named 280 keys as strays, and then could not tell which keys "cluster" had changed. After a failover, it sent a user of TLS to the new primary's plain port.

**Cause.** Only `CLUSTER SETSLOT` counted as a move. And `ROLE` gives only the port from which a replica replicates.

**Fix.** Any `CLUSTER` command in the stream ends the import at once, as a move of slots. The error about a replica says which address it names, and that TLS may have another port.

**Test.** `TestAMoveOfSlotsEndsTheImportWithItsReason`. The second change is one of wording, and has no test of its own.
