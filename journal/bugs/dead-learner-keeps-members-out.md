# A member that died while it caught up kept the others out

Status: fixed.

**Found by** a review of how control members join.

**How it showed.** An emptied or new member waited for good, with "too many learner members in cluster".

**Cause.** etcd allows one member without a vote, and nothing took that place from one that had stopped. A higher limit would make members of two releases disagree on whether a change is valid.

**Fix.** A member that waits expels such a learner once it has been silent for 10 s. The learner keeps its invitation, and joins afresh when it returns.

**Cost.** A learner that is cut off for that long copies the store again.

**Test.** `TestALearnerThatDiesKeepsNoOtherMemberOut`.
