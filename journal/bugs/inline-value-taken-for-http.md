# An inline `SET k HTTP/1.1` closed the connection

Status: fixed.

**Found by** the tester of Redis clients.

**How it showed.** An inline command whose third word began with `HTTP/` got a protocol error, and the rest of its pipeline never ran. Valkey answers `OK`.

**Cause.** The guard against web pages took any such line for a request line.

**Fix.** The second word must also be what HTTP asks for: a path, `*`, a URL, or the address of a `CONNECT`. A browser sends nothing else there. `POST` and `Host:` still end the connection by themselves.

**Cost.** None. `SET /k HTTP/1.1` is a whole request line, so it still closes the connection unless its value is quoted.

**Test.** `TestInlineValueMayNameAnHTTPVersion`.
