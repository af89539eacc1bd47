# The vote on the time made a pause worse

Status: fixed.

The simulator found two ways in which a primary that woke from a pause cut lives short.

- An answer that is slow on its way back has the true time at the edge of its bounds. A pause of 16 ms put the node's own time outside
  them, and the host then voted for the middle, 0.4 s earlier. A host now votes for the time within its bounds that is nearest to the node's own.
- After a pause, the last agreed time is behind too, so a tie went to a host whose clock was slow, and lives lost 6.7 s. A jump is now settled only
  by a host that agrees or by a third, and any peer's ping can raise the doubt.

Once the simulator's allowance for a wrong clock was cut to 0.5 s, it found a third. A host that woke from a pause answered an old ping, and its wide bounds
covered the primary's own wrong clock. Together they outvoted the one quick, right answer, and a key expired 1.4 s early. A slow answer that fits both now has no vote.
[One more case](slow-answers-hide-wrong-clock.md) was fixed later.

After a pause, a primary that hears one disagreeing clock waits for its other member's. [Expiry](../expiry.md) has the details.

`TestASlowAnswerDoesNotSideWithAWrongClock`, `TestAnUnnoticedPauseCostsNoMoreThanItsLength`, `TestAfterAPauseOneWrongHostShortensNoLife` and the stories
`TestW3AShortPauseIsNotMagnifiedBySlowAnswers`, `TestW3APrimaryDoubtsTheTimeOnceAnyPeerShowsThatItWasPaused` and
`TestW3APausedPrimaryDoesNotSideWithAWrongClock` show it.
