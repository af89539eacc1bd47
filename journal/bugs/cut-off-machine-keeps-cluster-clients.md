# A machine with two nodes that was cut off kept its cluster clients

Status: fixed.

The tester of clients cut a machine with two followers from the other servers. Redis Cluster clients stayed with it, and failed for as long as the cut lasted.

A node counted as cut off only if it reached no other, and these reached each other. It now asks only nodes of other machines, and sends its clients to those. In a cluster on one machine, nothing changes.

`TestAMachineThatIsCutOffSendsItsClientsToAnother` shows it.
