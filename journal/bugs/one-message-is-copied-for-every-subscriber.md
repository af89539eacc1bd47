# A message was copied for every subscriber

Status: fixed.

**Found by** the tester of limits.

**How it showed.** One message of 1 MB for 800 subscribers that were slow to read took a node of 256 MiB to 833 MiB, and a gateway to 813.

**Cause.** Each subscriber encoded the whole message into a buffer of its own, and waited for its socket with that. The hub had stopped counting the message by then.

**Fix.** A subscriber copies and sends 16 KiB at a time. The hub counts a message until its last subscriber has sent it.

**Cost.** A subscriber makes one system call for each 16 KiB, where it made one for 64 KiB or more.

**Tests.** `TestASubscriberCopiesAMessageInPieces` and `TestAMessageCountsUntilItsBorrowerHasSentIt`.
