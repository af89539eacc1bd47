# An import deleted keys of Cascade's own

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** `SDIFFSTORE` on the source read an absent key, and `DEL` named one. Cascade had keys of those names, and lost them, with exit code 0.

**Cause.** Every key that a command named was deleted, or copied again as absent.

**Fix.** The import deletes, and compares, only keys that the source has held.

**Test.** `TestCascadesOwnKeysStayIfACommandOnlyNamesThem`.
