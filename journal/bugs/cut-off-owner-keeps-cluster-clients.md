# A node that was cut off kept its cluster clients

Status: fixed.

The tester of client libraries cut a follower from all servers but not from clients. Its keys failed for as long as the cut lasted, and it claimed every slot.

Clients look for new owners only after certain errors, and a node that reached nobody took itself for the last one alive.

A node with no proof for 1.5 s, which also reaches none of up to eight others, now answers `MOVED` to the next in line and names those in its map. `CLUSTERDOWN` would not do, since node-redis
does not renew its map on it. A connection that was sent away never writes again, so no write passes one that is being resent. That costs it a reconnect once the node is back.

`TestANodeThatIsCutOffLetsItsClientsGo` and `TestClusterClientsLeaveAnOwnerThatIsCutOff` show it.
