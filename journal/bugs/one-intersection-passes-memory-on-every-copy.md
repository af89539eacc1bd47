# One intersection kept its whole first set in memory

Status: fixed.

**Found by** the tester of limits.

**How it showed.** One `SINTER` of two sets of 500,000 members, with a reply of 2.5 MB, took four nodes of 256 MiB to between 505 and 593 MiB. A command that stores its result took a primary from 219 to 611 MiB, only to get `TOOLARGE`.

**Cause.** A member of the result was a slice of the 256 KiB in which it had been read, and kept all of that alive. Only its own bytes were counted. A write's effects were measured only after a command had built them all.

**Fix.** Every command copies the members that it keeps into one compact list, which takes about what [the budget](../request-budgets.md) charges. A write stops at the first effect that passes its limit.

**Cost.** A member that is returned is copied once more.

**Tests.** `TestAResultKeepsNoneOfTheSourcesMemory` and `TestEveryCommandKeepsToItsBudgetAtTheEdgesOfItsLimits`.
