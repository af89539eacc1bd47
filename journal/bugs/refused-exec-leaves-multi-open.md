# An `EXEC` that was refused for its token left `MULTI` open

Status: fixed.

**Found by** the tester of clients.

**How it showed.** A token was revoked within a transaction. `EXEC` and `DISCARD` got `NOAUTH`, and `AUTH` was then not allowed inside a transaction.

**Cause.** The check of rights came before the command that would have ended the transaction.

**Fix.** A refused `EXEC` or `DISCARD` discards it.

**Cost.** None.

**Test.** `TestARefusedExecEndsItsTransaction`.
