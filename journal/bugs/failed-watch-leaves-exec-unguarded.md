# `EXEC` ran although its `WATCH` had failed

Status: fixed.

The tester of Redis clients pipelined a `WATCH` of 8,000 keys with a transaction, which then wrote unguarded.

Only errors inside the command doomed the transaction, and this one came from the parser.

Every rejection now passes one function, which knows the command's name. The parser waits for that name before it refuses too many arguments.

`TestAFailedWatchDoomsItsExec` shows it.
