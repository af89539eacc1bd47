# Transactions of ioredis failed for good after a move

Status: fixed.

The tester of client libraries added two nodes, and a quarter of an ioredis client's transactions failed from then on.

ioredis follows a transaction's `MOVED` only if `EXEC` fails with the exact words of Redis, and Cascade appended the first error.

The words are now exact, and a node that can serve redirects no transaction. The cause is left to the queued command's own reply.

`TestANodeThatIsCutOffLetsItsClientsGo` and `TestClusterClientsLeaveAnOwnerThatIsCutOff` show it.
