# `level hold` on an emptied store claimed level 1

Status: fixed.

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** In a cluster at level 3, it said that a release which supports level 1 could still take part. The hold itself worked.

**Cause.** The store has the level only with a layout, and a missing level reads as 1.

**Fix.** Without a layout, `level hold` and `level release` say that the store does not know the level yet.

**Test.** `TestAStoreWithoutALayoutClaimsNoLevel`.
