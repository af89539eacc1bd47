# An expired line of an import kept its type and its expiry for a line of another type

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A file gave a key a time that had passed, and a later line continued that key as a set. If the two were close, the import failed with "of another type", although no such key existed.
If the first was a hash and they were 70,000 lines apart, the import exited with 0 and left the set out, as expired.

**Cause.** A round took the type of its earlier row even if that was due. And a collection's expiry was carried on to its later lines, whatever their type.

**Fix.** A row that is due by the cluster's time has no type, and an expiry is carried only to lines of its own type.

**Test.** `TestAnExpiredLineLeavesNoType`.
