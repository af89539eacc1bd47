# The planner did not relieve a full etcd of version 3.4

Status: fixed.

**How it showed.** An etcd 3.4.16 that had only Cascade's keys was filled with history. The planner of `3b92399` cleared it within seconds. The new one logged "look for other programs' keys: database space exceeded" for good, so no sync set could change.

**Cause.** The planner [looked for other programs' keys](planner-compacts-others-history.md) in a transaction that only reads. That etcd refuses every transaction once it is full. The tests use the embedded one, which takes those.

**Fix.** It sends plain range requests, for 32 revisions side by side.

**Cost.** Two calls for each revision, where one covered 32.

**Test.** `TestThePlannerRelievesAnOldEtcdThatTakesNoTransaction`.
