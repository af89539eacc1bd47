# A control store that was killed at its founding never started

Status: fixed.

The tester of reports killed the members as their logs appeared. They then waited for ever.

Any log file counted as data, although etcd makes it before it saves the list of members. With three, one that had saved the list also waited for two that had not, and they for it.

A log with no saved state now counts as none. A member that has never seen an election gives its store up once so many others have no data that none can be held. Raft's pre-vote
begins an election only when most members have the list, so no moment falls between the two rules. Each start reads a young log once more, and the second rule takes 3 s.

`TestALoneMemberThatIsKilledAtItsFoundingStartsAgain` and `TestMembersThatAreKilledAtTheirFoundingStartAgain` show it.
