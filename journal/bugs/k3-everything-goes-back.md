# Nothing notices when the store and every witness go back together

Status: a limit that [no store survives](../../docs/guarantees.md#what-no-store-survives).

The manual admits it. Snapshots of a whole cluster are restored in place, and the cluster goes on without the writes that came after them.

No rule inside the cluster can close it. Take two runs that are the same up to a moment at which every disk is snapshotted. In the first, the power fails at that moment.
In the second, a write is confirmed, the power fails, and every disk that had to hear of the write is restored, while any other stays away. In both, the same processes start
on the same bytes and get the same messages, at the same time of day if the first outage is as long. So they do the same. P5 has them go on in the first run, and they then
lack the write in the second. Adding witnesses only adds to the disks that must be restored. To refuse both runs is to need an operator after every power cut.

A second reader checked this argument, and found no gap. Nor did a third, against the rules that name a vouch's runs: all that they rest on is on the restored disks or in the lost memory. A disk that lied about its last fsync leaves the bytes of a write that was never synced, so the same argument covers it.

Only something that did not go back can tell. A machine that kept running has its [note](../whole-disks.md). A session that has seen a later position is refused until the shard reaches it (only once, if a token brought it), and the first node that returns with more stops the store or raises a conflict.

`TestARollbackOfEveryDiskLosesTheLaterWrites` shows it in the simulator, and `TestLossBeyondTheFaultModelIsCaught` on real processes. `TestSyncedWritesThatVanishAreNoticed` shows the disk that lied.
