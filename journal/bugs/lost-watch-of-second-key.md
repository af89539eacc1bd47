# A lost watch was missed if its key was not a command's first

Status: fixed.

**Found by** the tester of clients.

**How it showed.** ioredis sent `WATCH {t}src`, and its gateway restarted. Another client deleted that key. The first then watched `{t}dst`, and its `SUNIONSTORE {t}dst {t}src` ran and emptied it. The destination of `SMOVE` was missed in the same way.

**Cause.** A transaction with a watch of its own looks for [lost watches](../lost-watches.md) of the other keys that it names. It took only the first key of a command that writes a collection.

**Fix.** It takes them all, as postmarks and a gateway's order of writes do.

**Test.** `TestATransactionThatLostItsWatchFails` has both commands.
