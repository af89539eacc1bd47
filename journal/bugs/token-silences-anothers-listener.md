# A read-only token made other services' subscribers miss messages

Status: fixed.

**Found by** the tester of tokens.

**How it showed.** The token asked the nodes for their listeners, and sent an empty list of channels under a gateway's id and its next version. A subscriber of that gateway then got none of ten messages, and stayed connected.

**Cause.** A node knew a listener only by an id that it told to anyone.

**Fix.** A listener [lives under its token](../names-under-tokens.md). That also keeps a token from borrowing another listener's channels.

**Cost.** One SHA-256 for each request of a Go listener at a gateway.

**Test.** `TestWhatAClientNamesLivesUnderItsToken`.
