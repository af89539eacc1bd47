# The note missed a snapshot that was older than itself

Status: fixed.

**Found by** reading the rule, and then on real processes. Three members and their store were restored in place, on a machine that kept running, to a snapshot from before its last reboot. The cluster came up healthy without 217 of 251 confirmed writes.

**Cause.** The log was compared with the [note](../whole-disks.md#the-note) only if the folder still had the note's first boot. A snapshot from before the last reboot, or from before the upgrade, has not.

**Fix.** The log is compared whenever the folder has any boot.

**Cost.** A folder that was emptied, and then ran only without this note, counts as gone back once, and catches up.

**Test.** `TestANoteExposesASnapshotThatIsOlderThanItself`.
