# The last check made a full source evict keys, and blamed a writer

Status: fixed.

**Found by** the tester of imports.

**How it showed.** A source at rest at its `maxmemory` evicted about 490 keys after the interrupt, and the cut-over failed.

**Cause.** The check's reads take memory on the source.

**Fix.** A check during which the source only evicted or expired keys is repeated, up to three times, since it has made its own room. The one that counts still fails for any eviction, and then says to raise `maxmemory`. Excusing as many deletions as the source has evicted keys would have weakened that promise.

**Cost.** Such a cut-over takes 2 s more for each repeat.

**Test.** `TestACutOverFromASourceThatEvicts`.
