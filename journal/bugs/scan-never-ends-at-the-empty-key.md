# A scan never ended at the key with the empty name

Status: fixed.

**Found by** the tester of the Go client, and the tester of tokens.

**How it showed.** In a numbered database that had the key `""`, `ScanAll` and `cascade scan` started over whenever a page ended at that key. In reverse, one always does.

**Cause.** An empty `From` meant the start of the range, in the client and in `CS.SCAN`.

**Fix.** `Range.Past` records that `From` is a key, and `ScanAll` uses it. `CS.SCAN` takes any `FROM` that is given as a key. The nodes needed no change, since the stored form of that key is the database's prefix.

**Test.** `testDatabases` in the root package, and the script of numbered databases in `select_test.go`.

**Cost.** A program that pages with `Scan` must use `Past` to get beyond that key, since an empty `From` still has to mean the start. In a numbered database, `CS.SCAN` with `FROM ""` no longer starts at the beginning.
