# A move under heavy writes took its snapshot again and again

Status: fixed.

**Found by** the tester of [the fix for a short log](move-takes-short-log.md), which caused it.

**How it showed.** With writes above `--rate`, a move was not done after 240 s. It had taken 115 s before.

**Cause.** A new copy takes its snapshot, the log before it, and then the entries after it. The second step can outlast the snapshot's hold on the donor's log, and its own hold had been cut to 15 s. The entries were then trimmed.

**Fix.** A donor that has sent the past holds the entries after the snapshot for a minute again.

**Cost.** It keeps up to a minute of that shard's writes, as after any snapshot.

**Test.** `TestTheLogAfterASnapshotIsHeldAgainOnceItsPastIsSent`.
