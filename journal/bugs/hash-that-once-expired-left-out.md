# An import left out a small hash in which a field had once had a lifetime

Status: fixed.

**Found by** the tester of outside systems.

**How it showed.** On Redis 8.8, three hashes with no lifetime left were named as hashes whose fields expire.

**Cause.** Redis keeps the packing with deadlines after the last one has gone, and the reader judged by the packing.

**Fix.** It unpacks such a hash, and takes it if no field has a deadline.

**Test.** `TestAHashWhoseLastDeadlineHasGoneIsAHash`.
