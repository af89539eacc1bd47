# A slow scan ran on after its client had left, and stopped large reads

Status: fixed.

**Found by** the tester of limits.

**How it showed.** A read-only client sent eight scans with a pattern of 1 MB, and hung up. Each would have taken a core for 50 minutes. Another client's `HGETALL` of 100 kB then failed every time.

**Cause.** [Matching was not charged](one-scan-pattern-hangs-every-member.md). Nothing stopped a query either, and any number could wait for the few places of long queries, however long ago their callers had given up.

**Fix.** A long query looks every 4,096 visits whether its request has ended, as that of a Go client or gateway does with its connection. One that has had no place 4 s after its arrival gets `OVERLOADED`.
So a node that is not told of a caller's leaving works for it for at most those 4 s and one budget. It is now [told](work-goes-on-for-nobody.md), and a slow query stays on one copy.

**Cost.** A client that queues more than 4 s of long queries at one node has the rest shed, where they used to wait.

**Tests.** `TestALongQueryStopsOnceItsCallerHasLeft`, `TestALongQueryThatFindsNoPlaceInTimeIsShed`, `TestASlowQueryIsNotRepeatedOnEveryCopy` and `TestAnAbandonedQueryStopsSoon`.
