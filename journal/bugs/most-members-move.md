# After most control members moved, one that stayed kept their old addresses

Status: fixed.

**Found by** the tester of the control members and the limits.

**How it showed.** The store worked. But `cascade control members` could print the old list, and a member that moved and later lost its disk could not join again.

**Cause.** Only a member that had itself moved wrote the new addresses into its folder. One that stayed cannot tell a move from a `--members` that is out of date.

**Fix.** Each member asks the others for their lists every five seconds. If most members agree on another address for a third, it writes that into its folder and restarts its etcd.
A change through Raft was not used: etcd replays it at each start, so it would undo the next move.

**Cost.** Those calls, and one more restart of the member that stayed.

**Test.** `TestAMemberThatStaysLearnsWhereMostHaveMoved`.
