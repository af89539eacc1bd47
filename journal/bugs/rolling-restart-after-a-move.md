# The manual's steps after a move of the control store stopped the shards

Status: fixed.

The tester of the control members and the limits moved every member, and then restarted the nodes one at a time with the new `--control`. The first node's shards stopped, and it never became ready.

A node reads `--control` only at its start. The members that had to replace the restarted one knew only the old addresses. So there is no safe order of single restarts, and the fault was in the manual.

It then said to restart all nodes together, and to prefer host names. Nodes now [learn the new addresses](nodes-keep-old-control-addresses.md). `TestMembersThatAllMoveFindEachOther` covers the move, and the scenario `kill-all` a restart of every node.
