# A cluster client resumed a token on the wrong node

Status: fixed.

The tester of client libraries used redis-py to send `CS.RESUME` and a replica read in one pipeline. About half of the reads missed the token's write.

`CS.RESUME` has no key, so the client sent it to one node and the read to another.

Reads on the cluster port are now linearizable, and so cover every token. A replica read now costs a round to the primary.

`TestAClusterClientsReadsAreLinearizableUnlessTheyNameAPosition` shows it. `TestClusterClientsLeaveASilentOwner` runs the recipe on the four libraries.
