# An import could lose a key whose life had been extended

Status: fixed before any release. It was found by reading.

`import --follow` repeats a command later than the source ran it, so the key may have expired in Cascade meanwhile. A check goes before the op, and an absent key is copied again.
But a full batch could end between the two. If the key expired between those commits, the check passed and the `PEXPIREAT` or `PERSIST` found nothing. The key was gone, and only the last check of recent keys could have noticed.

A batch now never ends there.

`TestACheckSharesABatchWithItsOp` shows it.
