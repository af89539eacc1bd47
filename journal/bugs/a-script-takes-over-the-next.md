# A read-only token's script took over other services' scripts

Status: fixed.

**Found by** the tester of tokens.

**How it showed.** A confined, read-only token replaced `redis.call` with a function of its own. That ran within later scripts, with their tokens' rights, and read and wrote another database.

**Cause.** Machines were pooled, and only our operators refused to change a library. A constructor stored its fields with gopher-lua's own instruction, into whatever its register held, and two bugs of the compiler could put `redis` there.

**Fix.** Scripts run on [an evaluator of our own](../an-evaluator-for-lua.md). Each run has a new machine. The libraries are frozen tables, and every write to a table, a constructor's too, checks for that.

**Test.** `TestAHostileScriptChangesNothingForAnother`, also under the race detector.

**Cost.** Nothing that shows.
