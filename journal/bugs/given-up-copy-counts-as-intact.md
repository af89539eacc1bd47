# A copy that was given up counts as intact in a rebuild

Status: fixed.

**Found by** a review of [giving up a copy](follower-needs-room-twice.md), and confirmed in a real node's status. No run lost a write by it.

**Cause.** A folder that has had all of its node's runs, and has never freed a copy, says so. `cascade recover` then takes even an empty copy for all that the node has acknowledged,
whether or not it is marked as refilled. Only a new layout ended that claim. So a follower that gave up its copy still counted among the intact disks on which "without loss" rests.

**Fix.** The node ends the claim durably before it gives up a copy.

A crash in the middle was [a bug of its own](crash-unmarks-a-given-up-copy.md).

**Tests.** `TestASnapshotTakesTheRoomOfTheOldCopyIfItFitsOnlyThere`. The simulator's nodes never make that claim, so `TestGivingUp` covers only the protocol's part.
