# A running node lost its id while a control member was paused

Status: fixed.

A node hears of a claim to its id through a watch on one member. If that member froze, the node left it only after 13 s, and the claimant waited 3 s. So the second node started, and the first exited once it heard.

That cost time and no answer. It is the case of a holder that is cut off from the store: members and proofs are named by their boot, which the second node does not share, and the first serves only while its proofs are fresh.
Three runs kept both processes alive for over 15 s, with increments and linearizable reads through both: as a follower, as the primary, and as the primary with a copied folder.
Of 96,780 increments none was lost or given out twice, and no read was stale.

Now the claimant sounds every member while it waits, and waits 16 s if one neither answers nor refuses the connection. The cost falls on a node whose address changes during such an outage.
Having every holder watch every member would undo the one connection of a follower. Dialling the holder was [rejected before](../moving-shards.md#one-node-for-each-id).

`TestAHolderWhoseControlMemberIsPausedKeepsItsID` shows it.
