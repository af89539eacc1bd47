# From Redis 7.4, each HSET of a number had its whole hash copied again

Status: fixed.

**Found by** a tester of [the fix for a dropped lifetime](import-drops-a-fields-lifetime.md), which caused it.

**How it showed.** A hash of 300,000 last-seen times with lifetimes got ten writes a second. In 25 s the source sent 11 to 16 MB, and stood for up to 0.9 s. The import's lag reached 39 s.

**Cause.** Such an `HSET` may have been an `HINCRBYFLOAT` that kept a lifetime, so each round copied the hash.

**Fix.** The import repeats the `HSET`, notes the hash, and copies it before the last check. It does so only for 7.4.0 to 7.4.6, since 7.4.7 sends the lifetime, and for 8.0.0 to 8.0.3, which have the same bug by Redis's own tracker. Those were not run.
Asking `HPEXPIRETIME` for the one field would be cheaper, but needs a right that the manual's user lacks.

**Test.** `TestAnHSETThatMayHaveKeptALifetimeHasItsHashCopiedOnlyAtTheEnd`.

**Cost.** The import keeps the names of those hashes, and the cut-over takes as much longer as one copy of them.
