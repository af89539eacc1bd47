# `SSCAN` and `ZSCAN` repeated members once a store had made their collection small

Status: fixed.

**Found by** the tester of clients.

**How it showed.** A set of 400 was half scanned when `SINTERSTORE` kept 20 members. The next page had all 20, of which 12 had come before.

**Cause.** A small collection ignored the cursor, since a large one never shrinks to that form. But a store replaces it.

**Fix.** A small collection leaves out the members that lie before the cursor.

**Cost.** A hash for each member of such a page.

**Test.** `TestAScanRepeatsNoMemberWhenAStoreMakesItsSetSmall`.
