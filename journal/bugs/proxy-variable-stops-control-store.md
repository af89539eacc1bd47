# Control members called each other through HTTPS_PROXY

Status: fixed.

The tester of reports started the members with that variable set. They elected no leader, and logged nothing.

etcd's peer transport takes its proxy from the environment, and has no setting for it.

A member now sets `NO_PROXY=*` in its own process, which calls nothing outside the cluster. One that has had no quorum for 5 s also logs where it looks for the others, whatever the cause.

`TestMembersUseNoProxy` and `TestAMemberWithoutAQuorumSaysWhereItLooksForTheOthers` show it.
