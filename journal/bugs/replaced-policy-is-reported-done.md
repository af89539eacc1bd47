# `one-region forbid` reported success after `allow` had replaced it

Status: fixed.

**Found by** the tester of [the fix that made it wait](forbid-reports-before-nodes-know.md).

**How it showed.** While `forbid` waited for a node, `allow` was given. `forbid` then said "Writes need two regions again".

**Cause.** It compared only the versions of layouts. `rebalance`, `pause` and `resume` did not look at their orders again either.

**Fix.** Each fails once the stored policy no longer has its change, as `drain` does for its nodes.

**Cost.** None.

**Test.** `TestAWaitingCommandFailsOnceItsPolicyIsReplaced`.
