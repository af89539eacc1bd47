# `CS.CHANGES SHARD` showed a restore's own keys

Status: fixed.

**Found by** the reviewer of the code.

**How it showed.** A shard's feed through RESP had the changes of keys that start with `cascade:restoring:`.

**Cause.** Three readers of the log each had a filter for them, and the fourth had none.

**Fix.** `command.Changes` leaves them out for all.

**Test.** `TestChangesLeaveOutARestoresOwnKeys`.

**Cost.** None.
