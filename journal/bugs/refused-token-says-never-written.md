# A refused token says of another client's write that it was never written

Status: open.

The review of changed promises found it in the manual, as what is left of [a wider bug](repeat-says-never-written.md). A write is repeated under its `RequestID` by a second client, such as a
restarted program, whose token is revoked or read-only. It gets `ErrNoAuth` or `ErrNoPerm`, which were promised to mean that the write was not made and never will be. The first attempt may have committed.

A client turns those two errors into `ErrUnknown` only while it has an unsettled write of its own. Doing so for every named write would close this, but a caller with the wrong token would then
have to read the reason to learn that repeating is useless. That was not tried.

`TestARefusedTokenDoesNotSpeakForAnotherClientsWrite` shows it, and is expected to fail.
