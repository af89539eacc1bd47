# An import from Redis 7.4.0 dropped a field's lifetime

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A field with an hour left got `HINCRBYFLOAT` while the import followed. The import exited with 0, and the field never expired in Cascade.

**Cause.** That release sends the command as a plain `HSET`. The import's last check compared no field's deadline.

**Fix.** From Redis 7.4, an `HSET` of one number has its hash copied again, if that has fields with lifetimes. The check compares the deadlines of the fields that have one in the source.

**Test.** `TestAHashIsCopiedAgainAfterAnHSETThatMayHaveKeptALifetime` and `TestTheCheckComparesTheDeadlinesOfFields`.

**Cost.** Such a hash is copied in each round with such an `HSET`. The check takes one more read for each 1,000 fields with lifetimes.
