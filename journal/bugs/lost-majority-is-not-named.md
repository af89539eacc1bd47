# Nothing told the operator that a store with a lost majority must be rebuilt

Status: fixed.

The tester of recovery emptied two of three control members. `status` advised starting members that ran, and no node logged anything.

A member without data waits in its lobby, on its peer port. To a node it looks like one that is down.

A member that has no leader now asks the others' lobbies. If half of the voters wait there, it lists that among the errors of its status, which the nodes ask for anyway. They log it, and `status` gives the steps.
Letting the lobby answer on `--listen` was the other option. Clients would then prefer a member that can serve nothing, because it connects.

If the member that kept its data restarts too, etcd serves no client until it has a quorum. `status` then sends the operator to the members' logs, which name the rebuild.

`TestALostMajorityIsNamed` shows it.
