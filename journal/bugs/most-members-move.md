# After most control members move, one that stayed keeps their old addresses

Status: open.

**Found by** the tester of the control members and the limits.

**How it shows.** The store works. But `cascade control members` can print the old list, and a member that moved and later loses its disk cannot join again.

**Cause.** Only a member that has itself moved writes the new addresses into its folder, and nothing goes through Raft. One that stayed cannot tell a move from a `--members` that is out of date.

**What is left.** Once they have a quorum, the members that moved should tell the others. Until then, move all of them.

**Test.** `TestAMemberThatStaysLearnsWhereMostHaveMoved` is expected to fail.
