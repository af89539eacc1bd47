# With a short timeout, a token's false position failed every read of its shard

Status: fixed.

**Found by** the tester of the Go client.

**How it showed.** A session resumed a token whose position was too high. With a timeout of 500 ms, all of its next ten reads failed. With 3 s, only the first did.

**Cause.** The session dropped a claimed position only after `BEHIND`, which a node says once it has held the read for 0.8 s.

**Fix.** A read that asked for a claimed position and was given up drops it too. The barrier that takes its place covers a true position as well.

**Test.** `TestAForgedTokenIsDroppedByAReadThatGivesUpBeforeItsRefusal`.

**Cost.** If the position was true, and the read was only cancelled or slow, the session's next reads need a proof from after that moment.
