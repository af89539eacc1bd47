# A lone restarted member waits for an operator

Status: open.

This is the price of [closing a loss](k1-disk-rollback.md). If two members are destroyed and the third restarts, writes no longer resume within 10 s. `status` says why, and
`cascade recover` goes on with nothing lost. It needs both of its flags, since it cannot tell a restored disk either. So does starting the other two with empty folders. A survivor that did not restart waits for nobody.

The tester of the fixes to sync sets found an easier way there. When a whole cluster is stopped with SIGTERM, a moment apart, its sync sets shrink to two as the nodes leave.
If one of those two then stays away, the other is alone. That happened in three of five shutdowns of three nodes.

An intact disk and a restored one cannot be told apart there, unless every write first waits for a node outside the sync set.

One case could be freed. A member that stops cleanly can record that it acknowledges nothing more. A snapshot from before that lacks the record, and one from after it has
every commit of that config, so it is safe under a rollback. It would end the wait after a shutdown, and was not built.

The scenario `lone-survivor` shows it, and so does every story that is told by `tellOfLoneMember`. Each of those stories must pass with an operator. `lone-recover` and
`TestRecoverLetsALoneRestartedMemberGoOn` check the operator's way on real processes.
