# A rebuild took an evicted member for one that had run on

Status: fixed.

**Found by** the tester of recovery.

**How it showed.** A member was cut off and evicted. The others and the store lost power, one stayed down with its disk, and the rest were restored from snapshots. `recover --members-stopped` exited with 0, and a third of the confirmed writes were gone.

**Cause.** Any copy whose own config listed its own run excused the silent member, however old that config was. The question was asked in three places, in three ways.

**Fix.** One function answers it now. The run must be listed in the latest config of which any seat, log, intent or adopted config shows a trace.

That alone would have left a twin. If the restored disk is from before the eviction, no trace is left, and the evicted member looks current. An eviction leaves an intent with most of the members.
So a member that has run on excuses a silent one only if at most half of the members may have forgotten. One that was killed on a machine that kept running proves by its note that it has not, and says so in its status.

**Cost.** If the store is lost, one member is silent and a second has been rebooted, the operator must start the silent one or accept a loss. `--members-stopped` was enough before.

**Test.** `TestAMemberThatMayHaveBeenEvictedExcusesNobody`.
