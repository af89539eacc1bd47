# A replaced member erased given-up writes without saving them

Status: fixed.

The tester of recovery accepted a loss, let new nodes replace the old members, and then started one of those. It freed the only copy of the lost writes, and wrote nothing to `overwritten`.

Only a snapshot saved the log first. Freeing a copy asked about time, and never about history.

Both now pass [one gate](../erasing.md), and a copy that cannot be saved stays. That can hold back a drain on a full disk, and `status` then names the node.

`TestAMemberThatIsFreedAfterALossSavesItsWrites` and `TestAConflictingCopyIsSavedWholeOrStays` show it.
