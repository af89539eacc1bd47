# The planner took the quota of an etcd before 3.6 for 2 GiB

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** With a larger quota, it dropped other programs' history at 1 GiB. With a smaller one, the planner let the etcd fill. If live keys filled it, the planner defragmented every member each second, and logged that all was well again.

**Cause.** Only etcd 3.6 and later tell their quota in their status, and the planner assumed the default.

**Fix.** It reads the quota from the metrics of such a member.

**Cost.** One more request for the metrics every 30 s.

**Test.** `TestAnEtcdThatTellsNoQuotaIsAskedForItsMetrics`.
