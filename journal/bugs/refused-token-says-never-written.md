# A refused token says of another client's write that it was never written

Status: fixed.

The review of changed promises found it in the manual, as what is left of [a wider bug](repeat-says-never-written.md). A write is repeated under its `RequestID` by a second client, such as a
restarted program, whose token is revoked or read-only. It got `ErrNoAuth` or `ErrNoPerm`, which were promised to mean that the write was not made and never will be. The first attempt may have committed.

A client turned those two errors into `ErrUnknown` only while it had an unsettled write of its own. It now does so for every named write, and keeps no state for it. The node cannot
do better by looking the name up, since the first attempt may still be on its way.

A caller with the wrong token must read the reason, which has `NOAUTH` or `NOPERM`, to learn that repeating is useless. The error does not match `ErrNoPerm` as well, because a program
that tests for that first would still be misled. A write without a name gets those errors as before.

`TestARefusedTokenDoesNotSpeakForAnotherClientsWrite` shows it.
