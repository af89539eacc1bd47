# A config that named one secondary twice made it panic

Status: fixed.

**Found by** the simulator's garbled messages.

**How it showed.** A secondary that had lost its primary ended with an index out of range. No correct node sends such a config.

**Cause.** It took two successors to mean that one of them is another node.

**Fix.** It looks for another, and otherwise keeps the old primary in its proposal. That costs nothing.

**Test.** `TestGarbledMessagesPanicNoNode` showed it with seed 41.
