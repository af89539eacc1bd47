# A false position in a token failed every later `SCAN` of its connection

Status: fixed.

**Found by** the tester of clients.

**How it showed.** After one forged cookie, 5 of 5 scans got `BEHIND`, where other reads fail once.

**Cause.** A scan heeded the token, but passed by the function that drops a false position.

**Fix.** The function that every such read uses now drops it.

**Cost.** None.

**Test.** `TestAForgedTokenFailsOnlyOneScan`.
