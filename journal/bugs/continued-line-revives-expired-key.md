# An import brought part of an expired collection back for good

Status: fixed.

**Found by** the tester of imports and restores.

**How it showed.** Of 3,000 expired sets whose later lines gave no expiry, about ten existed after the import, with some of their members and no expiry.

**Cause.** Lines were joined only within a round. In the next round the key was gone, and its expiry with it, so the line made it anew. Within a round, a later expiry brought expired members back.

**Fix.** The import remembers the expiry of each collection that expires within a day, also from the lines before `--from-line`, and puts it on the lines that continue it. A line that gives an expired collection a new expiry replaces the key.

**Cost.** About 50 bytes of memory for each such collection. Skipped lines are parsed. Two lines of one key that are read over a day apart are not covered.

**Test.** `TestALineThatContinuesAnExpiredCollectionBringsNothingBack`.
