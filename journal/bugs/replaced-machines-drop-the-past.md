# Replacing every machine in turn throws the log away

Status: open.

**Found by** the tester of the operator's tools.

**How it shows.** Each node of a group is stopped, and started again with an empty folder, while a feed's reader is away. The reader then gets `TRIMMED`, although it was away for far less than `--keep-log`. An archiver takes a new base, and says that it has a gap. No row is lost.

**Cause.** Only a copy that arrives by the planner's order fetches the log before its snapshot. An emptied node's log begins at its snapshot. It now takes one whenever that is much smaller than the log, so a young cluster, whose log it used to replay, has this bug too.

**The fix that is left.** Fetching that log before the copy serves would delay each repair by as much as the log is long. It should come afterwards, for which the log must be able to grow at its start. That was not tried.

**Test.** `TestWatchResumesAfterEachMachineIsReplaced`.
