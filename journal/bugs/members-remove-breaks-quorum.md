# Removing a control member could leave no quorum

Status: fixed.

The tester of the operator's tools froze one member of three, and removed a healthy one two seconds later. The command succeeded, and no failover could follow.

The check was left to etcd, which counts a peer as running until its stream times out.

The command now asks every voter for a linearizable read, after a write of its own, and refuses unless most of the rest answer. `replace` does the same, and `members` shows a voter as running by the same test.
The operator's machine must therefore reach the members' `--listen` addresses. A member that fails just after it has answered can still break the quorum, as it could just after the removal.

`TestNoMemberIsRemovedIfTheRestWouldHaveNoQuorum` shows it.
