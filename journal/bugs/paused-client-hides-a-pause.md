# A Go client that had been paused hid its node's pause

Status: fixed for a client that reads between the two pauses.

**Found by** the review of the arguments in [the bug with joint pauses](two-machines-paused-together.md).

**How it showed.** A Go client was paused for 3 s with its clocks, and then read from a follower. The follower was cut off and paused for as long. On waking it gave a value that had been overwritten 2.8 s before, to a read that allowed 1 s. That happened in 3 runs of 3.

**Cause.** The client's count of the node's time was behind until its next reading, up to 10 s later. So it agreed with the node's stopped clock.

| Option | Verdict |
|---|---|
| Read the clock every 0.1 s | Not built. It nearly doubles the requests of a client that reads seldom. |
| The node adds the lag that it has seen to later counts | Not built. It cannot tell a stop from a frame that has waited, so any hiccup would refuse reads. |
| The node tells the time when a count lags | Chosen. The client knows which it was, and only a stop costs a reading. |

**Fix.** A node or gateway adds its clock to the answer when a read's count is over 0.1 s behind. A client that finds this beyond its count reads the clock again at once. The same run then gave `STALE` 3 times of 3.
The first try sent that answer with call zero, which ends a connection. Its tests passed, since neither took the answer through the client's decoder. Real processes showed it.

**Cost.** About 20 bytes with each late frame of reads. Both sides must be upgraded.

**What is left.** A client that sends that node no read between the pauses, or in the round trip before the second, is as if paused together with it.

**Tests.** `TestAClientWhoseCountIsBehindIsToldTheTime` and `TestAClientThatIsRemindedOfTheTimeFindsItsOwnStop`.
