# An outside etcd filled its quota, and blocked every failover

Status: fixed.

A review of the store's limits found that nothing compacted an etcd of the operator's own. At its quota it refuses every swap, until someone defragments it and clears its alarm.

The planner now compacts it once half of the quota is in use, and takes those steps itself if the alarm is raised all the same. It does so only if [no other program has a part in the history](planner-compacts-others-history.md).
It costs one call a second.

`TestThePlannerDropsAnOutsideEtcdsHistoryAtHalfItsQuota` and `TestThePlannerRelievesAnOutsideEtcdThatIsFull` show it.
