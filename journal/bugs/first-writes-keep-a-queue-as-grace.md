# A connection's first writes took a queue at its start for distance

Status: fixed. No release has it.

**Found by** reading the code of [postmarks](../postmarks.md).

**How it showed.** If the first two readings of a node's clock each waited 0.3 s, writes on that connection had 0.3 s more of grace until a quick one had been confirmed. A write that was given up in that time could land over the next. Only the test has shown it.

**Cause.** Measurements that are taken close together can all meet one queue, and they were trusted for good.

**Fix.** Until its readings span 10 s, a connection allows for a trip only within that trip's length of an answer to a write. A refusal as overtaken counts as an answer, so the repeat has the allowance.
That goes by the postmark's own time. It first went by the attempt's, and after a stall 2 of 6 far TLS scripts then yielded to their own earlier writes.

**Cost.** In a connection's first 10 s, a far write of a hot key that follows a lull is refused once, and takes another round trip.

**What is left.** A write that is sent just as the queue ends cannot be told from [one of a far server](write-within-the-grace-lands-later.md).

**Tests.** `TestAQueueAtAConnectionsStartAddsNoLastingGrace` and `TestEveryAnswerToAWriteMeasuresTheTrip`. Both also fail if no trip is ever allowed for. `TestAPostmarkMeansTheSameAfterALull` has the scripts.
