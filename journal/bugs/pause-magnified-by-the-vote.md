# The vote on the time made a pause worse

Status: fixed.

The simulator found two ways in which a primary that woke from a pause cut lives short.

- An answer that is slow on its way back has the true time at the edge of its bounds. A pause of 16 ms put the node's own time outside
  them, and the host then voted for the middle, 0.4 s earlier. A host now votes for the time within its bounds that is nearest to the node's own.
- After a pause, the last agreed time is behind too, so a tie went to a host whose clock was slow, and lives lost 6.7 s. A jump is now settled only
  by a host that agrees or by a third, and any peer's ping can raise the doubt.

After a pause, a primary that hears one disagreeing clock waits for its other member's. [Expiry](../expiry.md) has the details.

`TestAnUnnoticedPauseCostsNoMoreThanItsLength`, `TestAfterAPauseOneWrongHostShortensNoLife` and the stories
`TestW3AShortPauseIsNotMagnifiedBySlowAnswers`, `TestW3APrimaryDoubtsTheTimeOnceAnyPeerShowsThatItWasPaused` and
`TestW3APausedPrimaryDoesNotSideWithAWrongClock` show it.
