# `status` said "Healthy" while the control store refused every swap

Status: fixed.

**Found by** the tester of the operator's tools, in two ways.

**How it showed.** An etcd of one's own was full, or the embedded members could not reach each other's `--listen` addresses. `status` and the metric said that all was well, and the first failover never came. Even then nothing named the store.

**Cause.** A node judged the store only by its dials and its watch, and both work in those states.

**Fix.** Each node asks a member for its status now and then. etcd lists its alarms there, and an embedded member adds that its roll call has failed for 3 s although it has a quorum. That member also logs it. If every member that answers has such an error, the node reports the store as unusable, with the reason.

**Cost.** The store gets one small call from each node every 2 s, and at most 100 a second from a large fleet. With 3,000 nodes, one node can take 45 s to see a change. Each member calls the roll once a second.

**Test.** `TestNodesLearnThatTheStoreIsFull`, `TestNodesLearnThatMembersCannotCallTheRoll`, and the case "refused" in the tests of the alerts in `internal/cluster/survey`.
