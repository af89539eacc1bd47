# Behind a gateway, a watch did not get `ErrTrimmed` while a follower was down

Status: fixed.

**Found by** the tester of clients.

**How it showed.** With one follower dead and every log trimmed, a `Watch` ended after 15 s with "UNAVAILABLE no answer". A program takes that for an outage, and asks for the same position again.

**Cause.** The gateway says `TRIMMED` once its own 15 s are over. The client's 15 s began earlier, so they nearly always ended first. Any other call that ran out of time lost the gateway's refusal in the same way.

**Fix.** The gateway works to the caller's deadline, and gives up a call that has met a refusal a tenth of its time sooner, or 0.5 s at most. [Calls through gateways](../calls-through-gateways.md) has the options.

The same code took any context's deadline for the whole timeout, so a `Watch` that was cut short said `ErrTrimmed` while a slow follower might hold its position. It now looks at the call's own time.

**Cost.** Through a gateway, silent followers have up to 0.5 s less to answer.

**Test.** `TestAFeedIsTrimmedAlthoughAFollowerIsSilent`, `TestACallThatRunsOutOfTimeReportsTheNodesRefusal` and `TestAFeedThatIsCutShortIsNotTrimmed`.
