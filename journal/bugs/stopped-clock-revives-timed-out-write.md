# A stop of the primary's clock let a timed-out write start

Status: fixed, but for [a stop of both clocks](stopped-clocks-start-a-timed-out-write.md).

**Found by** the tester of recorded histories, on real processes.

**How it showed.** A proxy held a write with a timeout of 1 s for 1.2 s, and the primary's machine was paused for 0.45 s with its monotonic clock. Another client's write to the key was confirmed after the timeout. The first then started, and replaced it, against W4.

**Cause.** A deadline is given on the node's clock, from a reading that the sender took earlier. A stop since that reading lengthened it by the time that was lost.

| Option | Verdict |
|---|---|
| Refuse every write whose reading may be from before a stop | Exact. But each step of a wall clock by 0.1 s would refuse all writes under way, twice, and spend the clients' budgets for repeats. |
| Take the lost time off the deadline | Chosen. A short stop refuses only writes that were nearly late. |

**Fix.** A node adds up the time that its clock has lost, by its wall clock and by its peers'. Each connection remembers that sum as of its last reading but one, since the last may still be on its way. What has been lost since comes off the deadline. No message changed.

**Cost.** One stop is counted once for each sign of it. After a long stop, or a large forward step of the wall clock, a connection's writes are refused until it has read the clock twice. Clients do that by themselves.

**What is left.** If the wall clock stops too, a write that is read before any peer has shown the stop still gets the longer deadline. Closing that would put a ping before every write. Stops of under 0.1 s are not found at all.

**Test.** `TestAStopOfThePrimarysClockLengthensNoDeadline`.
