# A rollout on Kubernetes could leave no control member reachable by name

Status: fixed.

The tester of outside systems restarted three members as their StatefulSet would, in a mock whose names lagged by 30 s. A failover during the last restart took 13 to 15 s.

The manifest relied on `minReadySeconds: 15`, which a `Parallel` rollout is reported to ignore. Its probe asks loopback, and so passed while the member's name was stale.

The probe now begins 35 s after a container's start, and a rollout waits for a pod's readiness under either policy. A probe of the pod's own name would ask only one of the name service's caches. A Service for each member would rename the members of clusters that exist.

That left the probe's own verdict wrong, for any rollout without the delay. `cascade control members` now fails if the member that it asked cannot be reached by its name in `--members`, while another can.
A first try looked only at the address for nodes, which the mock's members give as a number, and writes still stopped for 14.9 s. They now return at once in the mock, with no delay. The delay stays, for the caches that the probe does not ask.

**Cost.** A rollout of the members takes up to 105 s longer. They serve meanwhile, since their Service lists pods that are not ready. None of this has run on Kubernetes.

`TestAControlMemberIsNotReadyWhileItsOldAddressMayBeCached` checks the manifest, and `TestAMemberThatItsNameDoesNotReachFailsItsProbe` the probe.
