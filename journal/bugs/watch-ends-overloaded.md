# A few large values ended hundreds of healthy watches

Status: fixed.

The tester of the Go client had 1,000 watches on one tag, and wrote five values of 128 KiB. About half of the watches ended with `OVERLOADED`.

One write woke them all, each read its own copy of the change, and the node refused whatever passed 16 MiB for the connection. The client then
ended a watch at its third refusal, or at its first once the retry budget was spent.

Now a connection's watches wait in line, and read changes two at a time while the client has room. One whose time runs out in the line answers with no
changes at its old position. `Watch` also repeats a shed request, with growing pauses, until its timeout.

A connection's watches that catch up from the device read two at a time, and not eight.

Tests: `TestChangesWaitForTheirClientInsteadOfBeingShed` and `TestLargeValuesEndNoWatch` in `internal/server/node`, and `TestAWatchOutlastsOverloadUntilItsTimeout`.
