# A joining control member could stop for good

Status: fixed.

etcd compares a joiner's list of members with that of any one other member. On a busy machine that member had not yet applied the addition, so the start failed, and the process ended.
The joiner now waits a moment and joins again.

**Test.** `TestAJoinerThatTheOthersDoNotListJoinsAgain`.
