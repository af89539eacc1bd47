# A control member did not keep its last good credentials

Status: fixed.

The tester of limits and access cut a member's `identity.pem` short. The member took no new connection, and exited at the next change of `ca.crt`. A byte order mark in that file made it trust nobody.

etcd was given the paths of the operator's files, and never saw what Cascade had checked, decoded and kept.

It now reads copies of the last good content. On Linux they are in memory, so the member needs `/proc`. Elsewhere they are private temporary files, which a kill leaves behind. The member's
folder was the simpler place, but every snapshot of it would then hold the key.

`TestAMemberKeepsItsLastGoodCredentials` shows it.
