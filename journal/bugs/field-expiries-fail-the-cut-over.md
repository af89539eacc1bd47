# Fields that expired during the last check failed a live copy of a Cascade

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** Nobody wrote, and the fields of 8,000 hashes were expiring. With the target's clocks 1.8 s ahead, the cut-over called hundreds of keys different. With equal clocks, 6 of 19 copies without `--follow` did so for a few.

**Cause.** The check read the source's fields without their deadlines, so it could not excuse one that the target had dropped meanwhile.

**Fix.** It reads the deadlines too. It excuses only a field that is due, and now also compares the deadlines of the others.
Waiting until the source has logged its own expiries would be simpler, but would forgive any other difference in such a hash.

**Test.** `TestTheCheckOfACascadeExcusesOnlyTheFieldsThatAreDue`.

**Cost.** The last check takes at least one more read of the source for each collection, and one of the target for a hash with lifetimes.
