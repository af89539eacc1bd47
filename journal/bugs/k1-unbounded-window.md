# A sync set that was cut off confirmed writes without witnesses for any length of time

Status: fixed.

The manual admitted it, and the tester of the admitted limits lost 8 s of writes that way: the members reached neither their followers nor the store, and one of them was then restored.

A primary told its witnesses when it could, and never waited for them.

It now commits nothing while a commit that it polled for 1.5 s ago has reached neither half of the followers nor the store. Reads go on, and `status` says why writes wait.
A shard without followers is exempt, since it recovers only from two disks. What is committed before the wait begins is [still at risk](k1-last-second.md).

A shard that has lost the store and more than half of its followers takes no writes until either returns.

`TestS13NothingCommitsBehindAnUnwitnessedCommit` shows it.
