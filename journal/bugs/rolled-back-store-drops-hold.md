# A control store that is rolled back loses a hold on the level

Status: open.

**Found by** the tester of the operator's tools, on real processes.

**How it shows.** The only control member is rolled back to before `level hold`, after an upgrade. `recover` says nothing of the hold, and the level rises. No write is lost.

**Cause.** The hold is only in the store, and no node remembers it.

**Why it is open.** No fix was tried, for lack of time. A rebuild below the newest level could set the hold itself, and say so.

**The way out.** Holding again does not work as the store stands: `level hold` is refused with "the control store must be rebuilt". With the member emptied first, the hold was taken and the level stayed at 3, in two runs of two.

**Test.** `TestARebuildKeepsAHoldThatTheStoreForgot`.
