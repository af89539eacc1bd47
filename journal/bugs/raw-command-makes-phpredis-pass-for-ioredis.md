# One `CS.` command in small letters made phpredis pass for ioredis

Status: fixed.

**Found by** the tester of the fixes for clients, from the code. It was not run with PHP.

**How it showed.** After `cs.homes`, a nameless connection was sent to the heir at a cut, and would be sent away in a planned stop. phpredis [crashes](drain-crashes-phpredis.md) if its map lacks that node.

**Cause.** Small letters were taken for the library's spelling, but PHP programs spell Cascade's own commands themselves, in `rawCommand`.

**Fix.** Those commands no longer count. A standard command that a program sends that way in small letters still does, since it looks just like one of ioredis.

**Test.** `TestANodeThatIsCutOffSendsOnlyPHPToAnOwnerInPlaceOfTheHeir`.
