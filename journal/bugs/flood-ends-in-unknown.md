# Under a flood, some writes end UNKNOWN and are not shed

Status: fixed.

**Found by** the project's flood test, in one of four full runs of CI.

**How it showed.** At five times the peak of writes through the Go client, some writes got no answer within 3 s, and ended `UNKNOWN` after 15 s. The flood took 12 s to drain, where the others took under one. No answer was wrong, and no sync set changed.

**Cause.** A forwarder handed every write back after 3 s, even one that was only queued at a working primary. The client could then repeat it only on its budget for retries, which new calls fill.
Once the flood had ended, that was two a second, so the rest ran out of time. 7647529 has the same rule, so the new search is not to blame.

**Fix.** A write that is on an open link to the primary stays there until it is answered, or until its caller's deadline. Only one that the forwarder cannot place goes back, and it needs no budget.
A write that may have committed also outlasts `OVERLOADED`, which used to end it as `UNKNOWN` at once.

**Cost.** A forwarder can hold a write for the caller's whole timeout, within the same bound on memory. Clients of earlier releases, and clients of an earlier release's forwarder, keep the old rule.

**Test.** `TestWritesThatQueueAtASlowPrimaryEndWithAnOutcome` shows it every time. `TestFloodThroughTheGoClient` is as strict again as at 7647529.
