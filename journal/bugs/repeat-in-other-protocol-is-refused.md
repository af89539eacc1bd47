# The repeat of a `CS.WRITE` in the other version of RESP was called a different write

Status: fixed.

**Found by** the tester of clients.

**How it showed.** A named `HINCRBY` committed in RESP3. The same words in RESP2 got an error which said that nothing was written, and to use another id. A caller who did so would add twice.

**Cause.** A command holds its dialect, since the primary words its reply. So the fingerprints of the two differed.

**Fix.** The primary also tries the fingerprint of the other dialect, and then words the logged reply anew. Leaving the dialect out of the fingerprint would have changed what logs hold.

**Cost.** None for a first attempt.

**Test.** `TestARepeatInTheOtherDialectGetsTheFirstOutcomeInItsOwn`.
