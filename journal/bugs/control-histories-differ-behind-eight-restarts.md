# A control member kept another history behind eight common restarts

Status: fixed.

**Found by** running the tests of real processes over and over on a busy machine, once, in `TestMembersThatGoBackBesideACurrentOneAgreeAgainOrSayWhatToDo`.

**How it showed.** Two members had been rolled back in place. One of them then listed a node that the leader lacked, for the 30 s that the test waited, and nobody said so.

**Cause.** It was inferred, since the run did not repeat. A follower [compares its last restarts](../members-that-differ.md) with its leader's, and looked at eight. In that story it copies seven from the leader after the point where
their histories part, and a member that is starved records more. If both histories have used as many revisions up to there, the last eight are the same.

**Fix.** It compares up to 120, which is about what etcd reads in one transaction.

**Cost.** Each second, a follower and its leader read as many rows as there are restarts since the last compaction.

**Test.** `TestHistoriesAreToldApartBehindManyCommonRestarts` in `internal/cluster/control`.
