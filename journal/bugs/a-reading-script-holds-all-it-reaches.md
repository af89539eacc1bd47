# One reading script took every copy far past `--memory`

Status: fixed.

**Found by** the tester of limits.

**How it showed.** An `EVAL_RO` asked for the `TTL` of 5,000 undeclared keys of 120 KB. Four nodes of 256 MiB each passed 512, one after another.

**Cause.** A read keeps the row of each key that it reaches until it ends. Only the number of those keys was bounded.

**Fix.** The values of those rows together may take as much as the script's own memory. Past that the read gets `TOOLARGE`.

**Test.** `TestAReadingScriptReachesNoMoreThanItsMemory`.

**Cost.** A reading script whose undeclared keys hold over a 32nd of `--memory` is now refused, even if it only asks for their lifetimes.
