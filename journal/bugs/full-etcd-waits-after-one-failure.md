# One slow answer kept a full outside etcd full for 30 s more

Status: fixed.

**Found by** reading why `TestThePlannerRelievesAnOutsideEtcdThatIsFull` might have failed once on a busy machine. That failure was not reproduced.

**How it showed.** If any call failed while the planner freed space, no sync set could change for another 30 s.

**Cause.** The pause that spares the members repeated defragmentations also followed the first failure, even a timeout.

**Fix.** The pause starts at a second, and doubles up to 30 s.

**Cost.** An etcd that stays full is defragmented four more times in the first minute.

**Test.** That test now fails the first compaction.
