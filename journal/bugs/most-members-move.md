# After most control members moved, one that stayed kept their old addresses

Status: fixed.

**Found by** the tester of the control members and the limits.

**How it showed.** The store worked. But `cascade control members` could print the old list, and a member that moved and later lost its disk could not join again.

**Cause.** Only a member that had itself moved wrote the new addresses into its folder. One that stayed cannot tell a move from a `--members` that is out of date.

**Fix.** Each member asks the others for their lists every five seconds. If one gives a new address for itself, it writes that into its folder, with that member's addresses for the silent ones, and restarts its etcd.
A first fix waited for a majority to agree. The tester of that fix showed that there is none once a member that moved has lost its disk.
A change through Raft was not used: etcd replays it at each start, so it would undo the next move.

**Cost.** Those calls, and one more restart of the member that stayed.

**Test.** `TestAMemberThatStaysLearnsWhereMostHaveMoved` and `TestWhoseWordCountsOnAMove`.
