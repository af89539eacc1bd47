# A cold start never finished on slow control members

Status: fixed.

A run of 3,000 nodes with control members of one core stopped halfway. It shows on one machine too, with 63 nodes and members that are held to a few percent of a core.

Every node without a proof read all its configs again and again, etcd began all those reads at once, and each was given up before it ended. So the members of the sync sets never got theirs, and nobody got a proof.

A member now serves large reads in turn, and all else passes them. After a timeout, a large read goes once to a member that has just answered, and waits 15 s. A follower that gets slow answers asks less often,
down to every 30 s. The planner waits 7 s for its first configs. So after an overload, a follower whose members are all gone may take 30 s to learn of a recovery.
[The figures](../cold-start.md#on-one-machine) are from that one machine. The run of 3,000 nodes has not been repeated.

`TestOnlyLargeReadsWaitForATurn`, `TestALargeReadKeepsItsPlaceInABusyStore` and `TestFollowersAskASlowStoreLess` show the three rules.
