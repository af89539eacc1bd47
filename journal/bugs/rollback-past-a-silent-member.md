# A rollback past the arrival of a silent member loses its writes

Status: beyond the fault model.

**Found by** asking who says which members a recovery must hear. The store and the members' own disks say so, and both can go back. Let c be down and replaced by d. Then a, b and the store go back to before that, and d stays away.
All of a, b and c answer, and go on without the writes that d has on an intact disk. A follower that saw the change prevents it, and so does a note on a or b.

Those three see just what they would after a loss of power in which the follower d was destroyed. The only rule that closes it hears every node of the shard after each such loss, so one dead follower of sixty would need an operator. It was not built.

**Test.** `TestARollbackPastTheArrivalOfASilentMemberLosesItsWrites` shows it.
