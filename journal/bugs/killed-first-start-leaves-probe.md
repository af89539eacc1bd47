# A control member that was killed in its first start could refuse its own folder

Status: fixed.

**Found by** the tester of the control members and the limits.

**How it showed.** About one killed founding in 30 left a folder that every later start called "not empty".

**Cause.** etcd writes and removes `.touch` to learn whether it may write. The check of the folder did not know that name.

**Fix.** The check allows it. etcd makes no other name directly in the folder, apart from those that were already listed.

**Cost.** None.

**Test.** `TestAMemberStartsAfterAKillLeftEtcdsProbe`.
