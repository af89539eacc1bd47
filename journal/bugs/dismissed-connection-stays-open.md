# A connection that was sent away stayed open if it was idle

Status: fixed.

**Found by** the tester of clients, from the code.

**How it showed.** A subscriber's `SSUBSCRIBE` got `MOVED` from a node that was cut off. The manual says that the node closes such a connection once it is back, which has a library subscribe anew. It stayed open with no channel.

**Cause.** The node looked only after a batch of commands.

**Fix.** It also looks every 2.5 s, and closes the connection once two looks in a row have found it back in touch.

**Cost.** A goroutine for each such connection during a cut.

**Test.** `TestAnIdleConnectionThatWasSentAwayIsClosedToo`.
