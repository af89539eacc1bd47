# One frozen worker kept other blocked workers from their jobs

Status: fixed.

**Found by** the tester of connectors.

**How it showed.** A blocked worker froze, and was given a job that did not fit its socket. A healthy worker of the same queue got the next job after a minute. If the frozen one had a subscription whose messages filled its socket, the healthy one got none at all.

**Cause.** A waiter that has been called counts against its key's values until it reports. The first reported only after it had written its reply. The second could not even try, since a message was being written.

**Fix.** A waiter leaves the room before it writes its reply. A subscriber, which alone sends anything while it waits, keeps a call for a tenth of a second and one usual commit. The call then passes on, and the waiter keeps its place for when it is back.

**Tests.** `TestAWorkerThatDoesNotTakeItsReplyHoldsUpNoOther` and `TestAWorkerThatDoesNotTakeItsMessagesHoldsUpNoOther`.

**Cost.** Each call of a subscriber sets a timer. While commits stall, more waiters try than there are values, if they are subscribers.
