# An import from Redis 7.4.0 dropped a field's lifetime

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A field with an hour left got `HINCRBYFLOAT` while the import followed. The import exited with 0, and the field never expired in Cascade.

**Cause.** That release sends the command as a plain `HSET`. The import's last check compared no field's deadline.

**Fix.** From Redis 7.4.0 to 7.4.6, an `HSET` of one number has its hash copied again before the last check, if that has fields with lifetimes. The check compares the deadlines of the fields that have one in the source.

**Test.** `TestAnHSETThatMayHaveKeptALifetimeHasItsHashCopiedOnlyAtTheEnd` and `TestTheCheckComparesTheDeadlinesOfFields`.

**Cost.** The cut-over takes as much longer as [one copy of those hashes](numeric-hset-recopies-a-hash-from-redis-7-4.md). The check takes one more read for each 1,000 fields with lifetimes.
