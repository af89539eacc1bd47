# A region behind a nearly full link fetches the stream several times over

Status: fixed.

**Found by** the tester of the protocol's fixes. `7647529` does the same.

**How it shows.** Five followers were behind a link of 32 Mbit/s, and the writes took about 17 on the wire. After a cut of 2 s, all five still refused reads 45 s later. The stream had entered the region about 3.5 times.
On busy processors it also began with no cut. At 50 Mbit/s the region recovered within 5 s. No answer was wrong.

**Cause.** A queue on the shared link makes every parent look late. The simulator's traces showed four ways in which that added a stream to the same link.

- The region's second rank pulled from its standby whenever a few entries queued, also with no fault.
- After the cut, it left a head whose backlog was still in the queue.
- The head took its parent for silent, and asked the other secondary for the same backlog.
- It repeated an attachment whose answer was in the queue, and got the backlog once more.

**Fix.** Each of those waits now grows by the queue in front of the other source, which its pings show. A head that has really stalled is left as soon as before, since the other source then answers promptly.
The story failed under all of 12 seeds before, and passes under 40.

Two seeds of a hundred still failed. The head asked for its backlog just as the cut ended, and that answer held up the parent's pings before any other source's showed a queue.
So a far parent that has just been asked for a backlog may now be silent for a second.

**Price.** Over a long link with jitter, a pull begins later by four times that jitter.

**Test.** `TestT1ARegionBehindANarrowLinkRecoversFromAShortCut`.
