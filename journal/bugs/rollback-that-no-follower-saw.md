# A large group goes back past a new member that no follower saw

Status: open, and [beyond the fault model](../../docs/guarantees.md#what-goes-undetected).

This is what is left of [a wider loss](rollback-past-a-silent-member.md) in a group of ten nodes or more. The control store and two members are restored to before a follower joined them, and that one stays away. No answering follower has a trace of the change, because it came in the last second or they were cut off. The old members go on without the new one's writes.

They see just what they would after a loss of power that destroyed one follower, from which such a group must recover by itself. A swap that waited for half of the followers to save it would close this, and would stop every failover while they are cut off.

`TestARollbackPastAnArrivalThatNoFollowerSawLosesItsWrites` is expected to fail.
