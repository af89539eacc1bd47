# An import looked ahead only as far as a line of homes

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** Two exports of a cluster with homes were joined into one file. A key was a large set in the first, and a string in the second. The import passed, but a rerun from within the set failed with "of another type". No data was wrong.

**Cause.** The search for a line that replaces the key took a line of homes for a bad one, and ended there. So did the search for collections below feature level 3.

**Fix.** Both searches use one function, which passes over such lines.

**Test.** `TestAnImportLooksAheadPastALineOfHomes`.
