# A killed member's note let a rebuild pass over its successor

Status: fixed.

**Found by** the tester of the fixes to recovery.

**How it showed.** A member was killed, and a follower took its seat. The other members were restored to before that, and the store was lost. `recover --members-stopped --no-other-nodes` went on without the silent successor, and dropped its writes.

**Cause.** One member with a proof excused every silent follower. A proof shows that a disk has not gone back, and not that its node still has its seat.

**Fix.** A silent follower is excused only if the members without a proof, and the silent nodes, are too few to have changed the sync set unseen. The same mistake where the store is restored, and not rebuilt, [was fixed later](rollback-past-a-killed-member.md).

**Cost.** In a small group, a rebuild beside a rebooted member and a dead follower needs that follower started, with an empty folder if need be, or an accepted loss.

**Test.** `TestASmallGroupsRebuildHearsEveryFollowerUnlessEveryDiskHasAProof`. The restarted members of `TestDeadFollowersDoNotMatterWhileAMemberHasRun` now have their notes, and a case without one requires the refusal.
