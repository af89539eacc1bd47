# The scenario `kill-all` failed now and then on a busy machine

Status: fixed.

**Found by** repeated runs of the fault tests.

**How it showed.** Its check `enough` wants half of all reads answered. It got 40 to 60%, at `7647529` too.

**Cause.** The scenario kills every process every 2.4 s. A request that finds no process fails at once, and its client sends the next. So the share depended on how long the machine took to start the processes, and on nothing that Cascade does.

**Fix.** Requests that begin and end between the kill and the last start are not counted. Those during the recovery still are. About 95% are then answered, so the test of that scenario now wants 80%.

**Cost.** None.

**Test.** `TestThinRunsFail`.
