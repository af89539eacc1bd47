# A rollout on Kubernetes could leave no control member reachable by name

Status: fixed.

The tester of outside systems restarted three members as their StatefulSet would, in a mock whose names lagged by 30 s. A failover during the last restart took 13 to 15 s.

The manifest relied on `minReadySeconds: 15`, which a `Parallel` rollout is reported to ignore. Its probe asks loopback, and so passed while the member's name was stale.

The probe now begins 35 s after a container's start, and a rollout waits for a pod's readiness under either policy. A probe of the pod's own name would ask only one of the name service's caches. A Service for each member would rename the members of clusters that exist.

**Cost.** A rollout of the members takes up to 105 s longer. They serve meanwhile, since their Service lists pods that are not ready. None of this has run on Kubernetes.

`TestAControlMemberIsNotReadyWhileItsOldAddressMayBeCached` checks the manifest.
