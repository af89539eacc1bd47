# An inline command behind `SUBSCRIBE` was unquoted twice

Status: fixed.

**Found by** the tester of clients.

**How it showed.** `SET k "27\"screen"` in the same packet as a `SUBSCRIBE` got `OK`, and stored `27screenen`.

**Cause.** `SUBSCRIBE` parses the next command to see whether it is another, and the parser undid quotes in the input itself.

**Fix.** The parser copies a line that has quotes, so no look ahead can change the input. The one that guarded against that no longer has to.

**Cost.** One allocation for a quoted inline command.

**Test.** `TestAQuotedCommandBehindSubscribeKeepsItsValue`.
