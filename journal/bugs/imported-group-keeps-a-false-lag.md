# After a live import from Redis 7.2, a consumer group showed a false lag

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A group read 1,000 entries while the import followed. Its lag was then 0 in the source, and 1,000 in Cascade for good.

**Cause.** That release sends a group's reads as `XCLAIM`, which moves its position and not its count of entries read.

**Fix.** The last check first copies each stream again whose group was claimed from, and has had no count since. Asking `XINFO` would be cheaper, but needs a right that the manual's user lacks. Counting in `XCLAIM` would differ from Redis.

**Test.** `TestAGroupIsCountedAgainUnlessItsSourceSendsTheCount`.

**Cost.** The cut-over takes as much longer as one copy of those streams.
