# A hot key of a numbered database showed under its stored name

Status: fixed.

**Found by** the tester of the dashboard.

**How it showed.** The dashboard and `cascade top` listed `foo` of database 1 as `cascade:restoring:{}0001}foo`.

**Cause.** `showKey` knew nothing of databases.

**Fix.** It shows `(db 1) foo`, and the dashboard takes that form as a key. A key of database 0 that looks like it is quoted. No request pays for this.

**Test.** `TestAKeyOfANumberedDatabaseIsShownUnderItsName`.
