# A control member with a damaged database ended in a raw trace

Status: fixed.

**Found by** garbling the file page by page, on real processes.

**How it showed.** Every start ended with a panic or a memory fault, and no word of what to do.

**Cause.** etcd walks its database when it opens it, on a goroutine of its own, so no caller can recover from the panic.

**Fix.** The member reads every key first, and reports damage with the next step. It leaves the folder as it is.

**Cost.** One more pass over the keys at each start. Damage inside a value has [a check of its own](damage-inside-a-control-value.md).

**Test.** `TestADamagedDatabaseIsReportedWithTheNextStep`.
