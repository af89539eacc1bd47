# An import took a node's stale copies of keys in slots that it does not own

Status: fixed.

**Found by** the tester of imports.

**How it showed.** A `MIGRATE` had timed out, and the move was given up. A balance that had since gone from 100 to 5 was imported as 100, a deleted session came back, and the exit code was 0.

**Cause.** A node's snapshot and stream have every key that it holds. The import never compared a key's slot with the node's.

**Fix.** Such keys are passed over in the snapshot and in the stream. Each is named, since one that really moved exists only there. The name does not exempt the owner's key from the check.

**Cost.** Such an import exits with 1, though it has all that clients can see. A node's RDB file does not say which slots it owns, so the manual says to import a cluster from its servers.

**Test.** `TestCopiesInAnothersSlotsAreLeftOut`.
