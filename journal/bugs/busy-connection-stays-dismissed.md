# A busy cluster connection was sent away for ever after a cut had healed

Status: fixed.

**Found by** the tester of the fixes for clients.

**How it showed.** A connection that sent a command every 20 ms still got `MOVED` 20 s after its node was back.

**Cause.** A node closes a connection that it has sent away once that falls quiet, and this one never did.

**Fix.** It closes it after a second at the latest.

**Cost.** None.

**Test.** `TestABusyConnectionThatWasSentAwayIsClosedToo`.
