# A write ran after the one before it was dropped

Status: fixed.

The tester of Redis clients pipelined large reads and two writes, and hung up. The second write was stored, and the first was not.

A failed send dropped the rest of one window, and the command in hand then started another.

No window starts once the connection is done. It costs nothing.

`TestNothingStartsAfterADisconnect` shows it.
